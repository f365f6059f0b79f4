package memcluster_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// A message is applied with ForgetID, a deploy takes that off, and after the retention a client settles its doubts.
func TestBugDoubtOutlivesForgetIDWaiver(t *testing.T) {
	meters := func(use actor.Part[gasMeter]) []actor.Definition {
		return []actor.Definition{actor.Define("meter", use, actor.On[gasKept]("kept"))}
	}
	memcluster.Run(t, meters(actor.On[gasUse]("use", actor.ForgetID)), func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`, `"retention_ms": 60000`)
		want := func(status int, message, id, doubt string) {
			t.Helper()
			for _, n := range c.Nodes {
				request, _ := http.NewRequest("POST", n.URL+"/v1/actors/meter/a/"+message, strings.NewReader(`{"Units":1}`))
				request.Header = http.Header{api.HeaderID: {id}, api.HeaderDoubt: {doubt}}
				response, err := c.HTTP.Do(request)
				c.Must(err)
				if response.Body.Close(); response.StatusCode != status {
					t.Errorf("%q, in doubt for %s s, got %d", id, doubt, response.StatusCode)
				}
			}
		}
		time.Sleep(time.Second)
		want(http.StatusOK, "use", "forgotten", "0")
		want(http.StatusOK, "kept", "remembered", "0")
		after, err := actor.Registry(meters(actor.On[gasUse]("use"))...)
		c.Must(err)
		for _, n := range c.Nodes {
			n.Kill()
			n.Config.Types = after
			n.Start()
			time.Sleep(15 * time.Second)
		}
		time.Sleep(5 * time.Minute)
		want(http.StatusGone, "use", "forgotten", "400")
		want(http.StatusOK, "kept", "remembered", "400")
		want(http.StatusOK, "kept", "never came", "400")
		want(http.StatusOK, "kept", "left after the upgrade", "100")
		want(http.StatusOK, "use", "recent", "10")
	})
}
