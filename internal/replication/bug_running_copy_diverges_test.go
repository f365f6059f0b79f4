package replication_test

import (
	"errors"
	"maps"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/test/memdisk"
	"github.com/keelhaul/keelhaul/test/rig"
)

// Copies of three machines commit a write of their own, and only the third has rebooted. The originals commit another, and make
// more syncs. So nobody is behind a mark when that copy is moved among them while it runs. They must not go on together.
func TestBugRunningCopyDiverges(t *testing.T) {
	withAndWithoutBackstops(t, three, func(t *testing.T, w *world) {
		w.set(w.Prefer(w.Nodes[0], rig.Shard), 0, []byte("before"))
		var originals []*vfs.MemFS
		for _, n := range w.Nodes {
			n.Crash()
			originals = append(originals, memdisk.CrashClone(n.FS, vfs.CrashCloneCfg{}))
		}
		live := func(value string, syncs int) {
			for _, n := range w.Nodes {
				n.Restart()
			}
			w.set(w.Prefer(w.Nodes[0], rig.Shard), 0, []byte(value))
			time.Sleep(time.Second)
			for _, n := range w.Nodes {
				for range syncs {
					b := n.Disk.DB.NewBatch()
					w.Must(errors.Join(n.Disk.Sync(b), b.Close()))
				}
				n.Crash()
			}
		}
		third := w.Nodes[2]
		third.FS, _ = w.rivals(third)
		live("staging", 0)
		moved, reached := third.FS, third.Disk.Syncs()
		for i, n := range w.Nodes {
			n.FS = originals[i]
		}
		live("real", 50)
		third.FS = moved
		for _, n := range w.Nodes[:2] {
			n.Restart()
			n.Disk.Glimpse(third.Disk.Node(), reached) // as by gossip, which may come before any message
		}
		third.Restart()
		time.Sleep(15 * time.Second)

		stopped := func(n *rig.Node) bool { return errors.Is(n.Disk.Err(), disk.ErrStale) }
		for _, n := range w.Nodes[:2] {
			if !stopped(n) && !stopped(third) && !maps.Equal(w.rows(n), w.rows(third)) {
				t.Errorf("an original goes on with %q, and the copy with %q", w.rows(n), w.rows(third))
			}
		}
	})
}
