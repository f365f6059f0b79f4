package memcluster_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/test/memcluster"
)

// vouchTwice goes back to copies on three nodes, and then again on two. The third stays down. Reboots in between leave it marks of later boots than the clock gives.
func vouchTwice(t *testing.T, c *memcluster.Cluster, reboots int) {
	goBackOn := func(nodes []*memcluster.Node, copies []vfs.FS) {
		for _, n := range c.Nodes {
			n.PowerOff()
		}
		time.Sleep(time.Second) // or a packet under way tells the copies of later syncs
		rebootOnCopies(c, nodes, copies)
		vouchForEach(c, nodes)
	}
	c.Found(3, `"shards": 1`)
	twinsPay(t, c, c.Nodes[0], 1, "before")
	first, second := copyDisks(c), copyDisks(c)
	twinsPay(t, c, c.Nodes[0], 2, "given-up")
	goBackOn(c.Nodes, first)
	twinsPay(t, c, c.Nodes[0], 2, "given-up-too")
	for range reboots {
		rebootEach(c)
	}
	if reboots == 0 {
		time.Sleep(5 * time.Minute)
	}
	goBackOn(c.Nodes[:2], second)
	twinsPay(t, c, c.Nodes[0], 1, "since")
}

func wantPaymentSinceTheVouch(t *testing.T, c *memcluster.Cluster) {
	time.Sleep(time.Minute)
	for _, n := range c.Nodes {
		if paid, ok := twinsPaid(c, n, 1); !ok || paid != 2 {
			_, ready := n.Get("/readyz")
			t.Errorf("since the newer node is back, a read shows %d of 2 cents (answered: %v): %s", paid, ok, ready)
		}
	}
}

func TestSecondVouchHoldsOnceTheClockHasPassedTheFirst(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		vouchTwice(t, c, 0)
		c.Nodes[2].Start()
		wantPaymentSinceTheVouch(t, c)
	})
}
