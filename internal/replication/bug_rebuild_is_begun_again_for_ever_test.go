package replication_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/test/rig"
)

// The writes during a snapshot take three quarters of its sender's spare room, which is no reason to give it up.
func TestBugRebuildIsBegunAgainForEver(t *testing.T) {
	const total, reserve, spare, size = 4 << 20, 1 << 20, 2 << 20, 32 << 10
	inBothStores(t, rig.Config{Nodes: 2, Replicas: 1}, func(t *testing.T, w *world) {
		sender, slow := w.Nodes[0], w.Nodes[1]
		l := w.Prefer(sender, rig.Shard)
		w.fill(l, 48, 128<<10)
		sender.FS.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: total, AvailBytes: reserve + spare})
		go sender.Disk.WatchRoom(t.Context(), func(ident.Room) {})
		time.Sleep(time.Second)

		slow.DelayStaging(time.Minute)
		defer slow.DelayStaging(0)
		l.Reshape(rig.IDs(w.Nodes...))
		for i := range spare * 3 / 4 / size {
			w.set(l, 0, make([]byte, size))
			time.Sleep(100 * time.Millisecond)
			kept := sender.Store.Logged(rig.Shard)
			if kept < i*size {
				t.Fatalf("the copy was given up after %d KiB of writes, with room for %d", i*size>>10, spare>>10)
			}
			sender.FS.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: total, AvailBytes: uint64(reserve + spare - kept)})
		}
	})
}
