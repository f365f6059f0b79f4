package disk

import (
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A disk owns to every number that it has used, and to none that its copy has used since they parted.
func TestDiskKnowsWhichNumbersItSkipped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// live starts a disk, has it make a few syncs, and cuts its power.
		live := func(files *vfs.MemFS, proven bool) (after *vfs.MemFS, used []uint64) {
			d := mustOpen(t, files)
			defer d.Close()
			if proven {
				d.Trust()
			} else {
				d.TrustUnproven()
			}
			for range 3 {
				must(t, put(d, "row", nil))
				used = append(used, d.Syncs())
			}
			return powerCut(files), used
		}
		ours, own := live(filled(t), false)
		theirs, foreign := live(powerCut(ours), true)
		_, more := live(theirs, false)
		foreign = append(foreign, more...)
		for _, proven := range []bool{false, true, false, false} {
			ours, more = live(ours, proven)
			own = append(own, more...)
		}

		d := mustOpen(t, ours)
		defer d.Close()
		for _, n := range append(own, 1) {
			if d.Runs().Skipped(n) {
				t.Errorf("it disowns %d, by %v", n, d.Runs())
			}
		}
		for _, n := range foreign {
			if !d.Runs().Skipped(n) {
				t.Errorf("it owns to %d, by %v", n, d.Runs())
			}
		}
	})
}
