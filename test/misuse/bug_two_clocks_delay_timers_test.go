package misuse_test

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// One node of three is down, and the other two restart, one with its clock a day behind. Timers must keep their beat.
func TestBugTwoClocksDelayTimers(t *testing.T) {
	types := []actor.Definition{actor.Define("metronome", actor.On[wind]("wind"), actor.On[tock]("tock", actor.Internal))}
	memcluster.Run(t, types, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		c.Must(client.Send(t.Context(), c.Client, "wind", "old", wind{}))
		c.Nodes[2].PowerOff()
		time.Sleep(20 * time.Second)
		c.Nodes[0].Kill()
		c.Nodes[1].Kill()
		c.Nodes[1].Tune = func(e *env.Env) { e.Now = func() time.Time { return time.Now().Add(-24 * time.Hour) } }
		c.Nodes[0].Start()
		c.Nodes[1].Start()
		time.Sleep(time.Minute)

		var before, after struct{ State metronome }
		getJSON(t, c, "/v1/actors/metronome/old", &before)
		time.Sleep(65 * time.Second)
		getJSON(t, c, "/v1/actors/metronome/old", &after)
		if n := after.State.Beats - before.State.Beats; n < 6 {
			t.Errorf("in 65 s, a timer that repeats every 10 s fired %d times", n)
		}
	})
}
