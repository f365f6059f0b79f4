package disk

import (
	"context"
	"crypto/rand"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/storage/runs"
)

const tightDisk, tightReserve = 64 << 20, 16 << 20

// tightFS is a small disk with only the store on it. It notes the most that was used when a run's file was begun.
type tightFS struct {
	vfs.FS
	peak *atomic.Uint64
}

func (f tightFS) used() (bytes uint64) {
	names, _ := f.List(testStore)
	for _, name := range names {
		if info, err := f.Stat(testStore + name); err == nil {
			bytes += uint64(info.Size())
		}
	}
	return min(bytes, tightDisk)
}

func (f tightFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: tightDisk - f.used(), TotalBytes: tightDisk}, nil
}

func (f tightFS) Create(path string, c vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasSuffix(path, runs.Suffix) {
		raise(f.peak, f.used())
	}
	return f.FS.Create(path, c)
}

// receipts gives an eighth of a tight disk, spread over all slices.
func receipts(round byte, set func(key, value []byte)) {
	for row := range byte(128) {
		value := make([]byte, 64<<10)
		rand.Read(value)
		set([]byte{KindReceipt, row / 2, row, round}, value)
	}
}

// fillHalf makes four runs of them. It goes round the log, whose segments would grow to hold each.
func fillHalf(t *testing.T, d *Disk) {
	for round := range byte(4) {
		b := d.DB.NewBatch()
		receipts(round, b.Set)
		b.commitUnlogged()
		must(t, errors.Join(b.Close(), d.flusher.flush()))
	}
}

// onTightDisk fails if the store's own work takes any of the reserve, for which turns would be held back.
func onTightDisk(t *testing.T, folder vfs.FS, work func(*Disk)) {
	files := tightFS{folder, new(atomic.Uint64)}
	d := mustOpen(t, files)
	defer d.Close()
	ctx, cancel := context.WithCancel(t.Context())
	defer synctest.Wait()
	defer cancel()
	go d.WatchRoom(ctx, func(ident.Room) {})
	work(d)
	if least := tightDisk - files.peak.Load(); least < tightReserve {
		t.Errorf("only %d MiB were free, of a reserve of %d", least>>20, tightReserve>>20)
	}
}

func TestMergesLeaveTheReserveWhileASnapshotKeepsTheirInputs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		onTightDisk(t, vfs.NewMem(), func(d *Disk) {
			fillHalf(t, d)
			backup := d.DB.NewSnapshot()
			time.Sleep(time.Minute)
			backup.Close()
			time.Sleep(time.Minute)
			view := d.DB.tree.runs.View()
			defer view.Release()
			if view.Depth() != 1 {
				t.Error("the merge never ends")
			}
		})
	})
}

// The snapshot keeps half of the disk, so its runs cannot be merged. Meanwhile a few rows are replaced by thrice the disk's size.
func TestRowsThatAreReplacedBesideASnapshotTakeNoRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		onTightDisk(t, vfs.NewMem(), func(d *Disk) {
			heads := func(first, rows byte) {
				b := d.DB.NewBatch()
				for row := range rows {
					value := make([]byte, 64<<10)
					rand.Read(value)
					b.Set([]byte{KindHead, row / 2, row, first}, value)
				}
				b.commitUnlogged()
				must(t, errors.Join(b.Close(), d.flusher.flush()))
				time.Sleep(time.Second)
			}
			for round := range byte(4) {
				heads(round, 128)
			}
			time.Sleep(time.Minute)
			backup := d.DB.NewSnapshot()
			defer backup.Close()
			defer d.DB.Holders.Add(func() { t.Error("the backup has had to give way") })()
			for range 96 {
				heads(0, 32)
			}
		})
	})
}

func TestAdoptionLeavesTheReserveWhileASnapshotKeepsTheRowsBeneath(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		folder := vfs.NewMem()
		old := mustOpen(t, folder)
		b := old.db.NewBatch()
		for round := range byte(4) {
			receipts(round, func(key, value []byte) { must(t, b.Set(key, value, nil)) })
		}
		must(t, errors.Join(b.Commit(pebble.NoSync), old.maintenance.purger.compact(t.Context(), runKinds[0]), old.Close()))
		onTightDisk(t, folder, func(d *Disk) {
			backup := d.DB.NewSnapshot()
			time.Sleep(time.Minute)
			backup.Close()
			if time.Sleep(10 * time.Minute); d.DB.tree.beneath() {
				t.Error("the adoption never ends")
			}
		})
	})
}

func TestPurgeGivesRoomBackAsItGoes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		onTightDisk(t, vfs.NewMem(), func(d *Disk) {
			fillHalf(t, d)
			time.Sleep(firstPurge / 2)
			writeOut(t, d, func(b *Batch) {
				receipts(0, func(key, _ []byte) { b.Set(key, nil) })
				b.Purge(slicesOf(KindReceipt, 0, 64))
			})
			if time.Sleep(2 * firstPurge); d.DB.Stats().Size > 25<<20 {
				t.Error("the purge never ends")
			}
		})
	})
}
