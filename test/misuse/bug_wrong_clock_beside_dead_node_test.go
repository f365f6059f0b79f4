package misuse_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// One node of three is down, and another restarts with its clock a day off. It hears only one other clock,
// but that node remembers the third. So timers must keep their beat, both old ones and those that it sets.
func TestBugWrongClockBesideDeadNode(t *testing.T) {
	types := []actor.Definition{actor.Define("metronome", actor.On[wind]("wind"), actor.On[tock]("tock", actor.Internal))}
	for _, off := range []time.Duration{24 * time.Hour, -24 * time.Hour} {
		t.Run(fmt.Sprint(off), func(t *testing.T) {
			memcluster.Run(t, types, func(t *testing.T, c *memcluster.Cluster) {
				c.Found(3, `"shards": 1`)
				c.Must(client.Send(t.Context(), c.Client, "wind", "old", wind{}))
				time.Sleep(5 * time.Second)
				var placement api.Placement
				getJSON(t, c, "/v1/actors/metronome/old/placement", &placement)
				host := c.Nodes[slices.IndexFunc(c.Nodes, func(n *memcluster.Node) bool { return n.Config.Name == placement.Host })]
				if host == c.Nodes[2] {
					c.Nodes[1].PowerOff()
				} else {
					c.Nodes[2].PowerOff()
				}
				time.Sleep(20 * time.Second)
				host.Kill()
				host.Tune = func(e *env.Env) { e.Now = func() time.Time { return time.Now().Add(off) } }
				host.Start()
				time.Sleep(time.Minute)

				beats := func(key string) int {
					var read struct{ State metronome }
					getJSON(t, c, "/v1/actors/metronome/"+key, &read)
					return read.State.Beats
				}
				c.Must(client.Send(t.Context(), c.Client, "wind", "new", wind{}))
				before := beats("old")
				time.Sleep(65 * time.Second)
				if old, set := beats("old")-before, beats("new"); old < 6 || old > 7 || set != 6 {
					t.Errorf("in 65 s, timers that repeat every 10 s fired %d and %d times", old, set)
				}
			})
		})
	}
}
