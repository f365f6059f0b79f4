package disk

import (
	"context"
	"crypto/rand"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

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
