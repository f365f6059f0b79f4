package memcluster_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/memcluster"
	"github.com/keelhaul/keelhaul/test/must"
)

func TestSendForActorsWithStateIsNotAppliedToOthers(t *testing.T) {
	types := []actor.Definition{actor.Define("slate", actor.On[chalk]("chalk"))}
	memcluster.Run(t, types, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3)
		want := func(status int, id string, header http.Header) {
			t.Helper()
			header.Set(api.HeaderID, id)
			for _, n := range c.Nodes { // the host, and those that pass the send on
				request := must.Get(http.NewRequest("POST", n.URL+"/v1/actors/slate/a/chalk", strings.NewReader("{}")))
				request.Header = header
				response := must.Get(c.HTTP.Do(request))
				response.Body.Close()
				if response.StatusCode != status {
					t.Errorf("%s with %v got %d, want %d", n.URL, header, response.StatusCode, status)
				}
			}
		}
		want(http.StatusNotFound, "guarded", http.Header{api.HeaderIfState: {"true"}})
		want(http.StatusOK, "plain", http.Header{})
		want(http.StatusOK, "guarded", http.Header{api.HeaderIfState: {"true"}})
	})
}
