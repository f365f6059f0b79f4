//go:build openbugs

package replication_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/test/rig"
)

// A copy takes 6 s. The writes of that time are more than its sender has room to keep, though the link could carry both.
func TestBugRebuildOutgrowsItsLeadersRoom(t *testing.T) {
	const total, reserve, spare, size = 4 << 20, 1 << 20, 512 << 10, 32 << 10
	inWorld(t, rig.Config{Nodes: 2, Replicas: 1}, func(t *testing.T, w *world) {
		sender, slow := w.Nodes[0], w.Nodes[1]
		l := w.Prefer(sender, rig.Shard)
		w.fill(l, 48, 128<<10)
		sender.FS.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: total, AvailBytes: reserve + spare})
		go sender.Disk.WatchRoom(t.Context(), func(ident.Room) {})
		time.Sleep(time.Second)

		slow.Narrow(1 << 20)
		defer slow.Narrow(0)
		for began := time.Now(); !l.Reshape(rig.IDs(w.Nodes...)); time.Sleep(200 * time.Millisecond) {
			if time.Since(began) > time.Minute {
				t.Fatal("the replica is not rebuilt while the writes go on")
			}
			w.set(l, 0, make([]byte, size))
			kept := sender.Store.Logged(rig.Shard)
			sender.FS.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: total, AvailBytes: uint64(reserve + spare - kept)})
		}
	})
}
