package replication_test

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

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
