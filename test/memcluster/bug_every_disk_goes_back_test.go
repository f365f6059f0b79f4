//go:build openbugs

package memcluster_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// All three machines are booted from snapshots of their disks. The cluster should refuse, and not show the old state.
func TestBugEveryDiskGoesBack(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		droppedVoterPay(t, c, c.Nodes[0], 1, "early")
		time.Sleep(10 * time.Second)
		var snapshots []vfs.FS
		for _, n := range c.Nodes {
			snapshots = append(snapshots, n.CopyDisk())
		}
		droppedVoterPay(t, c, c.Nodes[0], 1, "late")
		for i, n := range c.Nodes {
			n.PowerOff()
			n.FS = snapshots[i]
		}
		for _, n := range c.Nodes {
			n.Start()
		}
		time.Sleep(30 * time.Second)
		if paid, ok := droppedVoterPaid(c, c.Nodes[0], 1); ok && paid != 2 {
			t.Errorf("the cluster is back by itself, with %d of the 2 cents that were acknowledged", paid)
		}
	})
}
