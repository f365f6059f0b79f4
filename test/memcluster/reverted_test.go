package memcluster_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// A whole process cannot be taken back here, so a sync brings the news in place of a peer.
// The node keeps its disk, but its page no longer spares it the wait for an absent replica.
func TestNodeThatWasRevertedStartsAgainAsAfterAReboot(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		a, b := c.Nodes[0], c.Nodes[1]
		var reverted atomic.Bool
		b.Kill()
		b.Tune = func(e *env.Env) {
			e.FS = errorfs.Wrap(b.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpFileSyncData && reverted.Swap(false) {
					return disk.ErrReverted
				}
				return nil
			}))
		}
		b.Start()
		time.Sleep(10 * time.Second)
		a.Kill()
		time.Sleep(10 * time.Second)
		if !oldDisksPay(c, b) {
			t.Fatal("the story failed: no payment")
		}
		reverted.Store(true)
		oldDisksPay(c, b)
		time.Sleep(20 * time.Second)
		if oldDisksPay(c, b) {
			t.Fatal("it went on without the replica that may have its lost turns")
		}
		oldDisksSays(t, b, a.Config.Name)
		a.Start()
		time.Sleep(15 * time.Second)
		c.Nodes[2].Kill()
		time.Sleep(15 * time.Second)
		if !oldDisksPay(c, b) {
			t.Fatal("it does not vote again")
		}
	})
}
