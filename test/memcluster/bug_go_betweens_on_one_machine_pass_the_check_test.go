package memcluster_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/test/memcluster"
)

// Six nodes are in three places, and the first two places lose their link.
func TestBugGoBetweensOnOneMachinePassTheCheck(t *testing.T) {
	for name, zones := range map[string]bool{"three machines": false, "three zones": true} {
		t.Run(name, func(t *testing.T) {
			memcluster.Run(t, freightTypes, func(t *testing.T, c *memcluster.Cluster) {
				for i := range 6 {
					if n := c.Add(); zones {
						n.Config.Machine, n.Config.Zone = fmt.Sprint("m", i), fmt.Sprint("z", i/2)
					} else {
						n.Config.Machine = fmt.Sprint("m", i/2)
					}
				}
				c.Found(6, `"shards": 6`)
				c.Net.Cut([]string{c.Nodes[0].IP, c.Nodes[1].IP}, []string{c.Nodes[2].IP, c.Nodes[3].IP})
				defer c.Net.Heal()
				time.Sleep(40 * time.Second)
				if got := clusterAsSeenBy(c, c.Nodes[4]).Shards.UnderReplicated; got != 1 {
					t.Errorf("%d shards count as under-replicated, want 1", got)
				}
			})
		})
	}
}
