package replication_test

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/test/rig"
)

func bytesBelow(files vfs.FS, path string) (bytes int64) {
	if info, err := files.Stat(path); err == nil && !info.IsDir() {
		return info.Size()
	}
	names, _ := files.List(path)
	for _, name := range names {
		bytes += bytesBelow(files, files.PathJoin(path, name))
	}
	return bytes
}

// A copy has taken nearly all the room that it may when its link becomes narrow. Then a compaction needs more than is left.
func TestBugCompactionBesideAStalledCopyFillsADisk(t *testing.T) {
	const total, staged, left = 32 << 20, 6 << 20, 5 << 19 // a copy stops with 2 MiB left
	inBothStores(t, rig.Config{Nodes: 2, Replicas: 1, StoreMemory: 4 << 20}, func(t *testing.T, w *world) {
		sender, full := w.Nodes[0], w.Nodes[1]
		l := w.Prefer(sender, rig.Shard)
		w.fill(l, 64, 128<<10)

		full.DelayCompactions(5 * time.Second) // the one that these rows cause
		source, value := rand.NewChaCha8([32]byte{}), make([]byte, 32<<10)
		for i := range byte(192) {
			_, _ = source.Read(value)
			b := full.Disk.DB.NewBatch()
			b.Set([]byte{w.cells.key(0)[0] + 2, i % 8, i}, value)
			w.Must(errors.Join(full.Disk.Sync(b), b.Close()))
			time.Sleep(time.Millisecond)
		}
		full.DelayCompactions(100 * time.Millisecond)

		full.Narrow(4 << 20)
		defer full.Narrow(0)
		staging, before := "/data/scratch", int64(0)
		if !w.cells.inPebble { // a run is staged in its place
			staging, before = "/data", bytesBelow(full.FS, "/data")
		}
		l.Reshape(rig.IDs(w.Nodes...))
		w.Await("most of the copy", func() bool { return bytesBelow(full.FS, staging)-before >= staged })
		full.Narrow(8 << 10)

		size := bytesBelow(full.FS, "/data") + left
		for range 800 {
			free := size - bytesBelow(full.FS, "/data")
			if free <= 0 {
				t.Fatal("the disk is full")
			}
			full.FS.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: total, AvailBytes: uint64(free)})
			time.Sleep(10 * time.Millisecond)
		}
		if !full.Store.LowDisk() {
			t.Error("the story failed: there was room for both")
		}
	})
}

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

// A voter comes back, and its snapshot does not fit. Only if its store says so does its node delete a disk that it has set aside.
func TestBugVotersCopyAsksForNoRoom(t *testing.T) {
	inBothStores(t, rig.Config{Nodes: 3, Replicas: 3, Tune: func(c *replication.Config) { c.LogBytes = 4 << 10 }}, func(t *testing.T, w *world) {
		l, voter := w.Prefer(w.Nodes[0], rig.Shard), w.Nodes[2]
		voter.Crash()
		w.fill(l, 24, 128<<10)
		time.Sleep(2 * time.Second)
		voter.FS.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 800 << 20, AvailBytes: 10 << 20})
		voter.Restart()
		if time.Sleep(5 * time.Second); !voter.Store.LowDisk() {
			t.Error("its store does not say that it lacks room")
		}
		voter.FS.TestingSetDiskUsage(vfs.DiskUsage{})
		if time.Sleep(time.Minute); voter.Store.LowDisk() {
			t.Error("it still does")
		}
		w.converge(voter)
	})
}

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
