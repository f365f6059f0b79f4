package poison_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/test/fatal"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// fester takes as long to kill as a stack overflow does on a starved node.
type fester struct{}

func (fester) Apply(*actor.Turn[Box]) error {
	time.Sleep(100 * time.Second)
	fatal.Die()
	return nil
}

// No node has died, and so none has warned, by the time that such messages have come to all.
func TestBugSlowDeathsWarnNobody(t *testing.T) {
	memcluster.Run(t, []actor.Definition{actor.Define("box", actor.On[fester]("fester"))}, func(t *testing.T, c *memcluster.Cluster) {
		c.Mortal = true
		c.Found(5, `"replicas": 5`, `"shards": 10`)
		time.Sleep(20 * time.Second) // for the hosts to be spread
		for key := range 12 {
			request, _ := http.NewRequest(http.MethodPost, fmt.Sprint(c.Nodes[0].URL, "/v1/actors/box/", key, "/fester"), strings.NewReader(`{}`))
			request.Header.Set("Idempotency-Key", "1")
			response, err := c.HTTP.Do(request)
			c.Must(err)
			if response.Body.Close(); response.StatusCode != http.StatusInternalServerError {
				t.Fatalf("box %d got %d", key, response.StatusCode)
			}
			time.Sleep(time.Second)
		}
		if deaths := c.Supervise(2 * time.Minute); deaths != 2 {
			t.Errorf("%d deaths", deaths)
		}
	})
}
