package host_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

type plan struct{ Route string }

// replan replaces the whole state, so it is large in the log and adds next to nothing to the store.
type replan struct{}

func (replan) Apply(t *actor.Turn[plan]) error {
	t.State.Route = noise(256 << 10)
	return nil
}

func TestBugLogForADeadNodeFillsTheDisks(t *testing.T) {
	memcluster.Run(t, []actor.Definition{actor.Define("plan", actor.On[replan]("replan"))}, func(t *testing.T, c *memcluster.Cluster) {
		for range 3 {
			limitDisk(c.Add(), 160<<20)
		}
		c.Found(3, `"shards": 2`)
		c.Must(c.Nodes[2].Stop())
		time.Sleep(15 * time.Second)
		for turn := range 750 {
			request := post(t.Context(), fmt.Sprint(c.Nodes[0].URL, "/v1/actors/plan/", turn%4, "/replan"), `{}`)
			request.Header.Set("Idempotency-Key", fmt.Sprint(turn))
			response, err := c.HTTP.Do(request)
			c.Must(err)
			if response.Body.Close(); response.StatusCode != http.StatusOK {
				t.Fatalf("with 1 MiB of state on disks of 160 MiB, turn %d got %d", turn, response.StatusCode)
			}
			time.Sleep(50 * time.Millisecond)
		}
	})
}
