package disk

import (
	"errors"
	"maps"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/keelhaul/keelhaul/internal/storage/wal"
)

func writeEntries(t *testing.T, d *Disk, write func(*Batch)) {
	b := d.DB.NewBatch()
	write(b)
	must(t, errors.Join(d.Sync(b), b.Close()))
}

// Entries 1 to 3 are of step 1. The change comes before their spill, or while that reads them.
func TestSpillKeepsWhatWasLastWritten(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*Batch)
		steps  [3]uint64 // zero if there is none
	}{
		"truncated": {func(b *Batch) { b.DeleteEntries(1, 0, 3) }, [3]uint64{0, 0, 1}},
		"replaced":  {func(b *Batch) { b.SetEntry(1, 2, stampedEntry(2, 2, 0)) }, [3]uint64{1, 2, 1}},
		"enlarged":  {func(b *Batch) { b.SetEntry(1, 2, stampedEntry(2, 2, largeEntry)) }, [3]uint64{1, 2, 1}},
		"cut off": {func(b *Batch) {
			b.DeleteEntries(1, 2, 4)
			b.SetEntry(1, 2, stampedEntry(2, 2, 0))
		}, [3]uint64{1, 2, 0}},
		"large, and then small": {func(b *Batch) {
			b.SetEntry(1, 2, stampedEntry(2, 2, largeEntry))
			b.SetEntry(1, 2, stampedEntry(3, 2, 0))
		}, [3]uint64{1, 3, 1}},
	} {
		for when, during := range map[string]bool{"before": false, "during": true} {
			t.Run(name+" "+when, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					files := vfs.NewCrashableMem()
					d := mustOpen(t, inject(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
						if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".log") {
							time.Sleep(time.Second)
						}
						return nil
					})), WithMemory(256<<20))
					defer d.Close()
					enrol(t, d)
					want := state{}
					for i, step := range c.steps {
						index := uint64(i + 1)
						writeEntries(t, d, func(b *Batch) { b.SetEntry(1, index, stampedEntry(1, index, 0)) })
						if step != 0 {
							want[entryName(1, index)] = step
						}
					}
					var spilling sync.WaitGroup
					if during {
						spilling.Go(func() { checkpoint(t, d) })
						synctest.Wait()
					}
					writeEntries(t, d, c.change)
					spilling.Wait()
					for flushes := range 3 {
						crashed := mustOpen(t, powerCut(files))
						if got, after := stateOf(t, d.DB), stateOf(t, crashed.DB); !maps.Equal(got, want) || !maps.Equal(after, want) {
							t.Errorf("after %d more flushes the store holds %v, and after a power cut %v; want %v", flushes, got, after, want)
						}
						must(t, crashed.Close())
						checkpoint(t, d)
					}
				})
			})
		}
	}
}

// A replica is away for half as long as the log, and has caught up before the next flush.
func TestLogOfABriefAbsenceIsNeverCopied(t *testing.T) {
	const segment, size, entries = 256 << 10, 16 << 10, longSegments / 2 * 16
	synctest.Test(t, func(t *testing.T) {
		d := mustOpen(t, vfs.NewMem(), WithSegments(segment))
		defer d.Close()
		for index := range uint64(entries) {
			writeEntries(t, d, func(b *Batch) { b.SetEntry(1, index, noise(size)) })
			synctest.Wait()
		}
		if held := d.DB.recent.Sizes().Total; held > segment {
			t.Errorf("the memtable holds %d bytes", held)
		}
		if owed := d.space.owed(); owed < entries*size/2 {
			t.Errorf("only %d bytes of the disk are set aside for the next flush", owed)
		}
		writeEntries(t, d, func(b *Batch) { b.DeleteEntries(1, 0, entries) })
		checkpoint(t, d)
		if flushed, owed := d.DB.Stats().Flushed, d.space.owed(); flushed > size || owed > size {
			t.Errorf("%d bytes were flushed, and %d are set aside", flushed, owed)
		}
	})
}

// The tree says that replay has passed an entry a moment before its readers turn there.
func TestSegmentIsKeptUntilItsEntriesAreReadFromTheTree(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := mustOpen(t, vfs.NewMem())
		defer d.Close()
		writeEntries(t, d, func(b *Batch) { b.SetEntry(1, 1, stampedEntry(1, 1, 0)) })
		d.flusher.alone(func() error {
			must(t, d.DB.log.Renew()) // so its file is deleted as it is released
			synctest.Wait()
			d.checkpoints.advance(wal.Position{Segment: d.DB.log.Durable().Segment})
			window, entries := d.DB.freeze()
			defer d.flusher.retire(window, entries)
			must(t, errors.Join(d.flusher.absorb(window, entries, nil, d.DB.log.SyncAll), d.checkpoints.release()))
			if got := stateOf(t, d.DB); got[entryName(1, 1)] != 1 {
				t.Errorf("the store holds %v", got)
			}
			return nil
		})
	})
}

// A window may end after the entries were passed, and before the row that moves the start of replay.
func TestSegmentIsKeptUntilTheStartOfReplayIsFlushed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files, cut := vfs.NewMem(), vfs.NewMem()
		d := mustOpen(t, files)
		defer d.Close()
		writeEntries(t, d, func(b *Batch) { b.SetEntry(1, 1, stampedEntry(1, 1, 0)) })
		d.flusher.alone(func() error {
			must(t, d.DB.log.Renew()) // so its file is deleted as it is released
			synctest.Wait()
			to := wal.Position{Segment: d.DB.log.Durable().Segment}
			d.DB.entries.pass(to)
			window, entries := d.DB.freeze()
			must(t, d.flusher.absorb(window, entries, nil, d.DB.log.SyncAll))
			d.flusher.retire(window, entries)
			d.checkpoints.advance(to)
			must(t, d.checkpoints.release())
			synctest.Wait()
			_, err := vfs.Clone(files, cut, "/", "/") // as a kill leaves them
			must(t, err)
			return nil
		})
		after := mustOpen(t, cut)
		defer after.Close()
		if got := stateOf(t, after.DB); got[entryName(1, 1)] != 1 {
			t.Errorf("after a crash the store holds %v", got)
		}
	})
}
