package memcluster_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// One node can make no new connection to another, so its heartbeats arrive and its snapshots do not.
func TestBugHalfOpenLinkStopsARepair(t *testing.T) {
	for _, story := range []struct {
		name, replicas string
		caller, called int
	}{
		{"another voter feeds the newcomer", `"replicas": 3`, 1, 2},
		{"there is no other voter", `"replicas": 1`, 4, 0},
	} {
		t.Run(story.name, func(t *testing.T) {
			memcluster.Run(t, freightTypes, func(t *testing.T, c *memcluster.Cluster) {
				var blocked atomic.Bool
				for range 5 {
					c.Add()
				}
				far, leaver := c.Nodes[story.called], c.Nodes[4]
				c.Nodes[story.caller].Tune = func(e *env.Env) {
					e.Net = firewalled{e.Net, func(addr string) bool { return blocked.Load() && strings.HasPrefix(addr, far.IP+":") }}
				}
				c.Found(5, `"shards": 32`, story.replicas)
				blocked.Store(true)
				time.Sleep(10 * time.Second)

				orderDrain(t, c, c.Nodes[0], leaver)
				time.Sleep(time.Minute)
				if left := shardsOn(c, c.Nodes[0], leaver); len(left) > 0 {
					t.Errorf("shards are still on %v", left)
				}
			})
		})
	}
}
