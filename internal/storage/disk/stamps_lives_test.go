package disk

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// A disk is stopped, killed, cut off from power, failed and put back to old copies, through more boots than it
// remembers. A peer may have been away for any of that, so every stamp that has ever left it is put to it again.
func TestDiskNeverDisownsWhatItHasSaid(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		random, files := rand.New(rand.NewPCG(2, 6)), vfs.NewCrashableMem()
		first := mustOpen(t, files)
		enrol(t, first)
		must(t, first.Close())
		old, proven := powerCut(files), true
		said := map[Stamp]bool{}
		for life, boot := 0, uint64(0); boot <= runsKept+20; life++ {
			var broken atomic.Bool
			d := mustOpen(t, inject(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if broken.Load() && op.Kind.ReadOrWrite() == errorfs.OpIsWrite && op.Kind != errorfs.OpFileClose {
					return syscall.ENOSPC
				}
				return nil
			})), WithSegments(64<<10))
			d.env.Rand = rand.New(rand.NewPCG(random.Uint64(), 0))
			talk := func() {
				own, _ := d.Stamps(0)
				said[own] = true
				for stamp := range said {
					if d.Disowns(stamp) {
						t.Errorf("in life %d, at sync %d, the disk disowns its own %v", life, d.Syncs(), stamp)
					}
				}
			}
			if talk(); proven {
				d.Trust()
			} else {
				d.TrustUnproven()
			}
			for range random.IntN(4) {
				time.Sleep(time.Duration(random.IntN(2)) * stampEvery)
				var syncing sync.WaitGroup
				for range 2 {
					syncing.Go(func() { _ = put(d, "row", nil) })
				}
				talk()
				syncing.Wait()
				talk()
				proven = true
			}
			boot = d.Syncs() >> bootShift

			time.Sleep(stampEvery) // so the last sync, which is never awaited, is stamped
			b := d.DB.NewBatch()
			pending, err := d.Begin(b)
			must(t, err)
			talk()
			switch dice := random.IntN(40); {
			case dice < 4: // a stop
			case dice < 8: // a kill
				files = files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
			case dice < 14:
				broken.Store(true)
				wantError(t, pending.Wait(), "the disk is full")
				talk()
			case dice < 19: // an old copy, which may begin boots that were begun before
				files, proven = powerCut(old), false
			default:
				if files, proven = powerCut(files), false; dice < 33 {
					old = powerCut(files)
				}
			}
			_, _ = b.Close(), d.Close() // it may have failed
			if t.Failed() {
				return
			}
		}
	})
}
