package disk

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"io"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

var needle = sha256.Sum256(nil) // which compression leaves alone

func inAnyFile(t *testing.T, files vfs.FS, dir string) bool {
	names, err := files.List(dir)
	must(t, err)
	for _, name := range names {
		path := files.PathJoin(dir, name)
		if info, err := files.Stat(path); err == nil && info.IsDir() {
			if inAnyFile(t, files, path) {
				return true
			}
		} else if f, err := files.Open(path); err == nil {
			data, _ := io.ReadAll(f)
			if must(t, f.Close()); bytes.Contains(data, needle[:]) {
				return true
			}
		}
	}
	return false
}

// writeOut commits a batch, and has it written to tables.
func writeOut(t *testing.T, d *Disk, write func(*Batch)) {
	b := d.DB.NewBatch()
	write(b)
	must(t, b.Commit())
	must(t, b.Close())
	must(t, d.flusher.flush())
}

func bury(t *testing.T, d *Disk) {
	writeOut(t, d, func(b *Batch) {
		b.Set([]byte("secret"), needle[:])
		b.Set([]byte("seed"), nil)
	})
	must(t, d.db.Compact(t.Context(), []byte("a"), []byte("z"), false))
}

func erase(b *Batch) {
	b.Set([]byte("secret"), nil)
	b.Purge(Span{Start: []byte("s"), End: []byte("t")})
}

func TestPurgeSurvivesAPowerCutAtAnyStep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := vfs.NewCrashableMem()
		var mu sync.Mutex
		var cuts []*vfs.MemFS
		purging := false
		d := mustOpen(t, errorfs.Wrap(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
			mu.Lock()
			defer mu.Unlock()
			if purging && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				cuts = append(cuts, powerCut(files))
			}
			return nil
		})))
		bury(t, d)
		writeOut(t, d, erase)
		if !inAnyFile(t, files, testDir) {
			t.Fatal("the search finds nothing before the purge")
		}
		mu.Lock()
		purging = true
		mu.Unlock()
		time.Sleep(2 * firstPurge)
		must(t, d.Close())

		for i, cut := range append(cuts, files) {
			d := mustOpen(t, cut)
			time.Sleep(2 * firstPurge)
			if inAnyFile(t, cut, testDir) || !has(d, "secret") || !has(d, "seed") {
				t.Errorf("after a cut at step %d of %d, the old value is still there or a row is lost", i, len(cuts))
			}
			must(t, d.maintenance.purger.requests(func(key []byte, _ Span) bool {
				t.Errorf("request %q is left", key)
				return true
			}))
			must(t, d.Close())
		}
	})
}

// Every segment is left full of the old value, the one in use and the next too.
func TestPurgeLeavesNothingInRecycledSegments(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := vfs.NewMem()
		d := mustOpen(t, files)
		defer d.Close()
		for range 300 {
			must(t, put(d, "secret", bytes.Repeat(needle[:], 1000)))
			synctest.Wait()
		}
		writeOut(t, d, erase)
		time.Sleep(2 * firstPurge)
		if inAnyFile(t, files, testDir) {
			t.Error("the old value is still there")
		}
	})
}

// While a snapshot is open, compaction puts a row and what replaced it into one file.
func TestPurgeOutwaitsASnapshot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := vfs.NewMem()
		d := mustOpen(t, files)
		defer d.Close()
		bury(t, d)
		view := d.DB.NewSnapshot()
		writeOut(t, d, erase)
		must(t, d.db.Compact(t.Context(), []byte("a"), []byte("z"), false))
		time.Sleep(2 * firstPurge)
		pending := false // a later compaction may happen to take the value, but only the request makes sure of it
		must(t, d.maintenance.purger.requests(func([]byte, Span) bool { pending = true; return false }))
		if view.Close(); !pending {
			t.Error("the purge counts as done, though a snapshot has kept the old value")
		}
		time.Sleep(time.Minute)
		if inAnyFile(t, files, testDir) {
			t.Error("the old value is still there")
		}
	})
}

// The disk fills up while a purge waits behind another compaction, which then ends.
func TestDiskMayFailWhileAPurgeWaitsToCompact(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := mustOpen(t, vfs.NewMem())
		bury(t, d)
		if synctest.Wait(); !d.compactions.reserve() {
			t.Fatal("a compaction is running")
		}
		writeOut(t, d, erase)
		time.Sleep(2 * firstPurge)
		d.Fail(syscall.ENOSPC)
		synctest.Wait()
		// The place is handed on from this goroutine, where a panic can be reported.
		defer func() {
			if p := recover(); p != nil {
				t.Error(p)
			}
			must(t, d.Close())
		}()
		if d.compactions.running.Add(-1); d.compactions.reserve() {
			d.db.Schedule(d.compactions.grant())
		}
	})
}

func TestNoTableHoldsTwoPartitions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := mustOpen(t, vfs.NewMem())
		defer d.Close()
		writeOut(t, d, func(b *Batch) {
			for _, kind := range []byte{kindInPebble, KindPartition, KindPartition + 1, KindPartition + 5} {
				b.Set([]byte{kind, 1}, nil)
			}
		})
		levels, err := d.db.SSTables()
		must(t, err)
		for _, level := range levels {
			for _, table := range level {
				if first, last := table.Smallest.UserKey[0], table.Largest.UserKey[0]; last >= KindPartition && first != last {
					t.Errorf("a table runs from kind %#x to %#x", first, last)
				}
			}
		}
	})
}

// measuredFS says that so much of a large disk is free.
type measuredFS struct {
	vfs.FS
	free *atomic.Uint64
}

func (m measuredFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: m.free.Load(), TotalBytes: 100 << 30}, nil
}

// withHistory has 8 MiB of one partition in level 0, half under the prefix 0 and half under 1, and watches the room.
func withHistory(t *testing.T, then func(t *testing.T, d *Disk, free *atomic.Uint64)) {
	synctest.Test(t, func(t *testing.T) {
		files := measuredFS{vfs.NewMem(), new(atomic.Uint64)}
		files.free.Store(100 << 30)
		d := mustOpen(t, files)
		defer d.Close()
		for flush := range byte(2) {
			writeOut(t, d, func(b *Batch) {
				for row := range byte(64) {
					value := make([]byte, 64<<10)
					rand.Read(value)
					b.Set([]byte{KindPartition, row % 2, row, flush}, value)
				}
			})
		}
		ctx, cancel := context.WithCancel(t.Context())
		defer synctest.Wait()
		defer cancel()
		go d.WatchRoom(ctx, func(ident.Room) {})
		then(t, d, files.free)
	})
}

func expireUpTo(t *testing.T, d *Disk, prefix byte) {
	writeOut(t, d, func(b *Batch) { b.DeleteSpan(Span{Start: []byte{KindPartition}, End: []byte{KindPartition, prefix}}) })
}

func TestBugExpiredHistoryGivesNoRoomBack(t *testing.T) {
	withHistory(t, func(t *testing.T, d *Disk, free *atomic.Uint64) {
		view := d.DB.NewSnapshot()
		expireUpTo(t, d, 2)
		free.Store(2 << 20) // less than what is deleted
		time.Sleep(time.Minute)
		if rewritten := d.DB.Stats().Compacted; rewritten > 1<<20 {
			t.Errorf("%d bytes were rewritten, which a snapshot still needs", rewritten)
		}
		view.Close()
		time.Sleep(time.Minute)
		if left := d.DB.Stats().Size; left > 1<<20 {
			t.Errorf("the tables still take %d bytes", left)
		}
	})
}

func TestReclaimWaitsForRoomToRewriteWhatIsKept(t *testing.T) {
	withHistory(t, func(t *testing.T, d *Disk, free *atomic.Uint64) {
		expireUpTo(t, d, 1)
		free.Store(3 << 20)
		time.Sleep(time.Minute)
		if rewritten := d.DB.Stats().Compacted; rewritten > 3<<20 {
			t.Errorf("%d bytes were rewritten, with 3 MiB free", rewritten)
		}
		free.Store(32 << 20)
		time.Sleep(time.Minute)
		if left := d.DB.Stats().Size; left < 4<<20 || left > 5<<20 {
			t.Errorf("the tables take %d bytes, of which 4 MiB are rows", left)
		}
	})
}
