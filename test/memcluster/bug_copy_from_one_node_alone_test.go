//go:build openbugs

package memcluster_test

import (
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// A folder from when the cluster was one node is started after a reboot, while the other nodes are down.
// It looks exactly like a cluster of one that has lost power, and serves its old history.
func TestBugCopyFromOneNodeAlone(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(1, `"shards": 1`)
		first := c.Nodes[0]
		paid := oldDisksPay(c, first)
		old := first.CopyDisk()
		c.Add().Start()
		c.Add().Start()
		time.Sleep(30 * time.Second)
		if !paid || !oldDisksPay(c, first) {
			t.Fatal("the story failed: no payment")
		}
		for _, n := range c.Nodes {
			n.PowerOff()
		}
		first.FS = old
		first.Start()
		time.Sleep(10 * time.Second)
		if _, state := first.Get("/v1/actors/shipment/1"); strings.Contains(state, `"paid_cents":1`) {
			t.Error("the old copy shows 1 cent, after 2 were acknowledged")
		}
	})
}
