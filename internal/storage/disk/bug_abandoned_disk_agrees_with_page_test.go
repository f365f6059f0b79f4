package disk

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/test/memmap"
)

// An operator vouches for an old copy, whose numbers may stay below those of the disk that was given up for it.
// If that one is put back, it lacks all that the copy has done since, and the page must not clear it.
func TestBugAbandonedDiskAgreesWithPage(t *testing.T) {
	for seed := range uint64(8) { // which of the two is further on is drawn
		abandonDisk(t, seed)
	}
}

func abandonDisk(t *testing.T, seed uint64) {
	var machine memmap.Machine
	random := env.Seeded(seed, 0)
	live := func(files *vfs.MemFS, agrees bool, writes int) {
		t.Helper()
		e := env.System(slog.New(slog.DiscardHandler))
		e.FS, e.Map, e.Rand = files, machine.Process(), random
		d, err := Open(e, testDir, "n1", WithMemory(4<<20), WithPage("/run/page"))
		must(t, err)
		if got := d.Origin().Verdict; (got == PageAgrees) != agrees {
			t.Errorf("seed %d: the verdict is %d", seed, got)
		}
		if d.Cluster() == 0 {
			enrol(t, d)
		} else if writes > 0 {
			d.TrustUnproven()
		}
		for range writes {
			must(t, put(d, "k", nil))
		}
		must(t, d.Close())
	}
	abandoned := vfs.NewCrashableMem()
	live(abandoned, false, 1)
	old := powerCut(abandoned)
	machine.PowerOff()
	live(abandoned, false, 20)
	live(old, false, 1)
	live(abandoned, false, 0)
	live(old, true, 0)
}
