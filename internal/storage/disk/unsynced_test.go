package disk

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A peer that had heard of a sync which a crash then took back would call the disk an old copy.
func TestNoNumberOrStampLeavesBeforeItsSync(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := vfs.NewCrashableMem()
		d := mustOpen(t, files)
		defer d.Close()
		enrol(t, d)
		time.Sleep(stampEvery) // so that the next sync is stamped
		b := d.DB.NewBatch()
		defer b.Close()
		pending, err := d.Begin(b)
		must(t, err)

		told := func() (syncs, stamped uint64) {
			t.Helper()
			stamp, _ := d.Stamps(2)
			crashed := mustOpen(t, powerCut(files))
			defer crashed.Close()
			if saved := crashed.Syncs(); saved < max(d.Syncs(), stamp.Syncs) {
				t.Errorf("it tells of sync %d and a stamp of %d, and a crash leaves %d", d.Syncs(), stamp.Syncs, saved)
			}
			return d.Syncs(), stamp.Syncs
		}
		before, _ := told()
		must(t, pending.Wait())
		if syncs, stamped := told(); syncs != before+1 || stamped != syncs {
			t.Errorf("after sync %d it tells of %d, with a stamp of %d", before+1, syncs, stamped)
		}
	})
}
