package memcluster_test

import (
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// A node stops beside its last peer, whose machine is then replaced. Later the node boots
// from a copy of that stop, and the replaced machine's process is started again, with the rest of the cluster down.
// The two are in exactly the state of a planned reboot with one node down, and must not serve their old history.
func TestBugReplacedPeerClearsOldCopy(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		away, node, last := c.Nodes[0], c.Nodes[1], c.Nodes[2]
		paid := oldDisksPay(c, node)
		away.Kill()
		time.Sleep(10 * time.Second)
		c.Must(node.Stop())
		old := node.CopyDisk()
		last.Kill()

		successor := c.Add()
		successor.Config.Name = last.Config.Name
		for _, n := range []*memcluster.Node{away, node, successor} {
			n.Start()
		}
		time.Sleep(30 * time.Second)
		if !paid || !oldDisksPay(c, node) {
			t.Fatal("the story failed: no payment")
		}

		for _, n := range []*memcluster.Node{away, node, successor} {
			n.PowerOff()
		}
		node.FS = old
		last.Start()
		node.Start()
		time.Sleep(20 * time.Second)
		if _, state := node.Get("/v1/actors/shipment/1"); strings.Contains(state, `"paid_cents":1`) {
			t.Error("the old copy shows 1 cent, after 2 were acknowledged")
		}
	})
}
