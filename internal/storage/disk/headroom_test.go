package disk

import (
	"crypto/rand"
	"errors"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// Six flushes take two thirds of the disk, and their compaction must keep every row while the snapshot is open.
func TestCompactionThatDoesNotFitIsPutOff(t *testing.T) {
	t.Run("Pebble", func(t *testing.T) { compactBesideABackup(t, kindInPebble) })
	t.Run("runs", func(t *testing.T) { compactBesideABackup(t, KindHead) })
}

func compactBesideABackup(t *testing.T, kind byte) {
	synctest.Test(t, func(t *testing.T) {
		files := tightFS{vfs.NewMem(), new(atomic.Uint64)}
		d := mustOpen(t, inject(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileWrite && files.used() == tightDisk {
				return syscall.ENOSPC
			}
			return nil
		})))
		defer d.Close()
		d.compactions.held.Store(true)
		for round := range byte(6) {
			b := d.DB.NewBatch()
			for row := range byte(112) {
				value := make([]byte, 64<<10)
				rand.Read(value)
				b.Set([]byte{kind, 0, row, round}, value)
			}
			b.commitUnlogged()
			must(t, errors.Join(b.Close(), d.flusher.flush()))
		}
		backup := d.DB.NewSnapshot()
		writeOut(t, d, func(b *Batch) { b.DeleteSpan(slicesOf(kind, 0, 64)) })
		d.compactions.start()
		time.Sleep(25 * time.Second)
		backup.Close()
		must(t, d.Err())
		if time.Sleep(time.Minute); files.used() > tightDisk/4 {
			t.Errorf("after the backup, %d MiB are still in use", files.used()>>20)
		}
	})
}
