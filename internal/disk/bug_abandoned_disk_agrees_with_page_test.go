package disk

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/internal/env"
	"github.com/keelhaul/keelhaul/test/memmap"
)

// An operator vouches for an old copy, whose numbers stay below those of the disk that was given up for it.
// If that one is put back, it lacks all that the copy has done since, and the page must not clear it.
func TestBugAbandonedDiskAgreesWithPage(t *testing.T) {
	var machine memmap.Machine
	live := func(files *vfs.MemFS, want PageVerdict, writes int) {
		t.Helper()
		e := env.System(slog.New(slog.DiscardHandler))
		e.FS, e.Map = files, machine.Process()
		d, err := Open(e, testDir, "n1", WithMemory(4<<20), WithPage("/run/page"))
		must(t, err)
		if got := d.Origin().Verdict; got != want {
			t.Errorf("the verdict is %d, want %d", got, want)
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
	live(abandoned, PageLost, 1)
	old := powerCut(abandoned)
	machine.PowerOff()
	live(abandoned, PageLost, 20)
	live(old, PageAhead, 1)
	live(abandoned, PageLost, 0)
	live(old, PageAgrees, 0)
}
