package disk

import (
	"testing"
	"testing/synctest"
)

// A vouch ends a boot in the middle of a life. The disk still owns to the syncs that it made in it, then and after a restart.
func TestBugVouchOnARunningNodeDisownsItsSyncs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := filled(t)
		var used []uint64
		check := func(d *Disk) {
			for _, n := range used {
				if d.Skipped(n) {
					t.Errorf("it disowns %d, by %v", n, d.Runs())
				}
			}
		}
		for _, start := range []func(*Disk){(*Disk).Trust, (*Disk).TrustUnproven, (*Disk).Trust, (*Disk).TrustVouched} {
			d := mustOpen(t, files)
			check(d)
			for _, trust := range []func(*Disk){start, (*Disk).TrustVouched} {
				before := d.Syncs()
				trust(d)
				for range 3 {
					must(t, put(d, "row", nil))
					used = append(used, d.Syncs())
				}
				if BootStart(d.Syncs()) > before && !d.Skipped(before+1<<20) {
					t.Errorf("it owns to what a copy may have used after %d, by %v", before, d.Runs())
				}
			}
			check(d)
			files = powerCut(files)
			must(t, d.Close())
		}
	})
}
