package memcluster_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// A folder from when the cluster was one node has passed, since no other node was in reach, and has
// taken some turns. Once the others are back it must be rebuilt, however long its own history has grown.
func TestBugCopyFromOneNodeKeepsItsFork(t *testing.T) {
	for _, forked := range []int{3, 100} {
		t.Run(fmt.Sprint(forked), func(t *testing.T) {
			memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
				c.Found(1, `"shards": 1`)
				first := c.Nodes[0]
				fromOnePay(t, c, first, "first")
				old := first.CopyDisk()
				second, third := c.Add(), c.Add()
				second.Start()
				third.Start()
				time.Sleep(30 * time.Second)
				for i := range 10 {
					fromOnePay(t, c, first, fmt.Sprint("later-", i))
				}

				first.PowerOff()
				c.Net.Cut([]string{first.IP}, []string{second.IP, third.IP})
				first.FS = old
				first.Start()
				time.Sleep(10 * time.Second)
				for i := range forked {
					fromOnePay(t, c, first, fmt.Sprint("forked-", i))
				}
				c.Net.Heal()
				time.Sleep(30 * time.Second)
				for _, n := range c.Nodes {
					if paid, ok := fromOnePaid(c, n); !ok || paid != 11 {
						t.Errorf("%s shows %d cents (answered: %v), and the cluster's history has 11", n.Config.Name, paid, ok)
					}
				}
			})
		})
	}
}
