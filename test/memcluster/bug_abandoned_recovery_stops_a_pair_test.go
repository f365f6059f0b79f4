//go:build openbugs

package memcluster_test

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/test/memcluster"
)

// The two nodes that a recovery gave up go on as the cluster, and admit nobody.
func TestBugAbandonedRecoveryStopsAPair(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		abandoned, pair := c.Nodes[0], c.Nodes[1:3]
		twinsPay(t, c, abandoned, 1, "before")
		time.Sleep(time.Second)
		for _, n := range pair {
			n.Kill()
		}
		time.Sleep(10 * time.Second)
		recoverSide(t, c, abandoned)
		abandoned.Kill()
		for _, n := range pair {
			n.Start()
		}
		time.Sleep(20 * time.Second)
		twinsPay(t, c, pair[0], 1, "after")

		abandoned.Start()
		time.Sleep(15 * time.Second)
		abandoned.Kill()
		time.Sleep(20 * time.Second)
		if _, ok := twinsPaid(c, pair[0], 1); !ok {
			_, why := pair[0].Get("/readyz")
			t.Errorf("the nodes that went on have stopped: %s", why)
		}
	})
}
