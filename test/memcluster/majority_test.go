package memcluster_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// Two of four nodes are no majority, although they have two of the three machines, and so most of every shard's replicas.
func TestBugHalfCommits(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		for _, at := range []int{1, 2, 3, 3} {
			c.Add().Config.Machine = fmt.Sprint("m", at)
		}
		c.Found(4)
		if view := clusterAsSeenBy(c, c.Nodes[0]); view.IndispensableMachine != "m3" {
			t.Errorf("the status names %q as the machine that cannot be spared", view.IndispensableMachine)
		}
		c.Net.Cut(twinsIPs(c.Nodes[:2]), twinsIPs(c.Nodes[2:]))
		time.Sleep(5 * time.Second)
		for range 3 {
			for _, n := range c.Nodes {
				ready, _ := n.Get("/readyz")
				if paid, in := oldDisksPay(c, n), clusterAsSeenBy(c, n).InMajority; paid || in || ready == http.StatusOK {
					t.Errorf("in an even split, %s: commits %v, in_majority %v, /readyz %d", n.Config.Name, paid, in, ready)
				}
			}
			time.Sleep(5 * time.Second)
		}
		c.Net.Heal()
		time.Sleep(14 * time.Second)
		if !oldDisksPay(c, c.Nodes[0]) {
			t.Error("no answer after the heal")
		}
	})
}
