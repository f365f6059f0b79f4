package disk

import (
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/test/memmap"
)

// Empty disks, members and their old copies take turns on one machine. The page must agree with the disk
// that last synced there as a member, and with no other, and convict every older copy of that one.
func TestPageKnowsTheLastMemberThatSynced(t *testing.T) {
	type image struct {
		files *vfs.MemFS
		write int // its last as a trusted member, counted over all disks
	}
	verdicts := map[PageVerdict]int{}
	for seed := range uint64(8) {
		var (
			r       = rand.New(rand.NewPCG(seed, 0))
			machine memmap.Machine
			images  []image
			writes  int
			owner   ident.Node // made the last write, unless the machine has rebooted since
			reached uint64
		)
		for step := range 25 {
			from := image{files: vfs.NewCrashableMem()}
			if len(images) > 0 && r.IntN(3) > 0 {
				from = images[max(0, len(images)-1-r.IntN(4))]
			}
			files := powerCut(from.files)
			e := env.System(slog.New(slog.DiscardHandler))
			e.FS, e.Map, e.Rand = files, machine.Process(), env.Seeded(seed, uint64(step)+1)
			d, err := Open(e, testDir, "n1", WithMemory(4<<20), WithPage("/run/page"))
			must(t, err)

			verdict := d.Origin().Verdict
			verdicts[verdict]++
			// Two lives may begin the same boot, and the one that lacks the last write may have drawn the higher numbers.
			rival := BootStart(d.Syncs()) == BootStart(reached) && reached < d.Runs()[len(d.Runs())-1].First
			last, behind := d.Node() == owner && from.write == writes, d.Node() == owner && (d.Syncs() < reached || rival)
			if last != (verdict == PageAgrees) || behind != (verdict == PageAhead) {
				t.Errorf("seed %d, step %d: verdict %d on a disk that is the last: %v, or behind: %v", seed, step, verdict, last, behind)
			}
			must(t, put(d, "early", nil))
			if r.IntN(2) == 0 { // otherwise it is refused, or never trusted
				if d.Cluster() == 0 {
					enrol(t, d)
				} else if verdict == PageAgrees {
					d.Trust()
				} else {
					d.TrustUnproven()
				}
				must(t, put(d, "late", nil))
				writes++
				from.write, owner, reached = writes, d.Node(), d.Syncs()
			}
			must(t, d.Close())
			images = append(images, image{files, from.write})
			if machine.Kill(); r.IntN(10) == 0 {
				machine.PowerOff()
				owner = 0
			}
		}
	}
	if len(verdicts) != 3 {
		t.Errorf("the verdicts were only %v", verdicts)
	}
}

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
