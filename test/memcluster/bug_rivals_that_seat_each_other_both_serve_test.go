package memcluster_test

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/test/memcluster"
)

// Both sides of a cut are recovered, and each leaves its seat to a drained node of the other.
func TestBugRivalsThatSeatEachOtherBothServe(t *testing.T) {
	for name, down := range map[string]int{"all run": 0, "each quorum needs a node of the other side": 1} {
		t.Run(name, func(t *testing.T) {
			memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
				c.Found(6, `"shards": 6`)
				sides := [][]*memcluster.Node{c.Nodes[:3], c.Nodes[3:]}
				for _, side := range sides {
					oldDisksCall(c, c.Nodes[0], "/v1/cluster/nodes", `{"name": "`+side[2].Config.Name+`", "action": "drain"}`)
					time.Sleep(20 * time.Second)
				}
				c.Net.Cut(twinsIPs(sides[0]), twinsIPs(sides[1]))
				time.Sleep(10 * time.Second)
				for _, side := range sides {
					recoverSide(t, c, side[0])
					oldDisksCall(c, side[0], "/v1/cluster/nodes", `{"name": "`+side[2].Config.Name+`", "action": "resume"}`)
					time.Sleep(10 * time.Second)
				}
				twinsPay(t, c, sides[0][0], 1, "on one side")
				c.Net.Heal()
				time.Sleep(20 * time.Second)
				for _, side := range sides {
					for _, n := range side[:down] {
						n.Kill()
					}
				}
				time.Sleep(20 * time.Second)
				for _, side := range sides {
					for _, n := range side[down:] {
						if paid, ok := twinsPaid(c, n, 1); ok {
							t.Errorf("%s reads %d of 1 cent while both sides run", n.Config.Name, paid)
						}
					}
					oldDisksSays(t, side[2], "two histories")
				}

				for _, n := range sides[1][down:] {
					n.Kill()
				}
				for _, n := range sides[0][:down] {
					n.Start()
				}
				time.Sleep(30 * time.Second)
				chooseSide(t, c, sides[0][0])
				if paid, ok := twinsPaid(c, sides[0][1], 1); !ok || paid != 1 {
					t.Errorf("the side that is kept reads %d of 1 cent (answered: %v)", paid, ok)
				}
			})
		})
	}
}
