package replication_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/test/rig"
)

// The receiver says for minutes that it is at work.
func TestBugOneFailingDiskFillsTheSoundOnes(t *testing.T) { writeBesideASlowCopy(t, time.Minute) }

// The receiver takes more of its snapshot every few seconds, as it would over a narrow link.
func TestBugNarrowLinkFillsTheSoundDisks(t *testing.T) { writeBesideASlowCopy(t, 3*time.Second) }

// writeBesideASlowCopy writes far more during a snapshot than its sender has room to keep.
func writeBesideASlowCopy(t *testing.T, perTable time.Duration) {
	const total, reserve, room, size = 4 << 20, 1 << 20, 256 << 10, 32 << 10
	inBothStores(t, rig.Config{Nodes: 2, Replicas: 1}, func(t *testing.T, w *world) {
		sender, slow := w.Nodes[0], w.Nodes[1]
		l := w.Prefer(sender, rig.Shard)
		w.fill(l, 48, 128<<10)
		sender.FS.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: total, AvailBytes: reserve + 2*room})
		go sender.Disk.WatchRoom(t.Context(), func(ident.Room) {})
		time.Sleep(time.Second)

		slow.DelayStaging(perTable)
		defer slow.DelayStaging(0)
		l.Reshape(rig.IDs(w.Nodes...))
		for range 8 * room / size {
			w.set(l, 0, make([]byte, size))
			time.Sleep(50 * time.Millisecond)
			kept := sender.Store.Logged(rig.Shard)
			// Giving up is due with the write that passes room. It then takes up to half a second: 250 ms until the disk is
			// measured, a tick to end the copy, and a tick to cut the log. That is nine more writes, and one is for their framing.
			if kept > room+11*size {
				t.Fatalf("the sender keeps %d KiB of log, and has %d beyond its reserve", kept>>10, 2*room>>10)
			}
			sender.FS.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: total, AvailBytes: uint64(reserve + 2*room - kept)})
		}
		if slow.Metric("keelhaul_replication_snapshots_installed_total") > 0 {
			t.Fatal("the story failed: the copy was quick")
		}
		slow.DelayStaging(0)
		for began := time.Now(); !l.Reshape(rig.IDs(w.Nodes...)); time.Sleep(time.Second) {
			if time.Since(began) > perTable+time.Minute {
				t.Fatal("the copy was not begun again")
			}
		}
		w.converge(slow)
	})
}
