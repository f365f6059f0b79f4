package memcluster_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/test/memcluster"
)

// Six nodes are in three places, and the first two places lose their link. A seventh in a fourth place makes the third one spare.
func TestBugGoBetweensOnOneMachinePassTheCheck(t *testing.T) {
	for name, k := range map[string]struct {
		zones       bool
		nodes, want int
	}{"three machines": {false, 6, 1}, "three zones": {true, 6, 1}, "four machines": {false, 7, 0}} {
		t.Run(name, func(t *testing.T) {
			memcluster.Run(t, freightTypes, func(t *testing.T, c *memcluster.Cluster) {
				for i := range k.nodes {
					if n := c.Add(); k.zones {
						n.Config.Machine, n.Config.Zone = fmt.Sprint("m", i), fmt.Sprint("z", i/2)
					} else {
						n.Config.Machine = fmt.Sprint("m", i/2)
					}
				}
				c.Found(k.nodes, `"shards": 6`)
				c.Net.Cut([]string{c.Nodes[0].IP, c.Nodes[1].IP}, []string{c.Nodes[2].IP, c.Nodes[3].IP})
				defer c.Net.Heal()
				time.Sleep(40 * time.Second)
				if got := clusterAsSeenBy(c, c.Nodes[4]).Shards.UnderReplicated; got != k.want {
					t.Errorf("%d shards count as under-replicated, want %d", got, k.want)
				}
			})
		})
	}
}
