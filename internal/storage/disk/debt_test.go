package disk

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// stickyCompactions lets none write while it is stuck, until it is freed.
type stickyCompactions struct {
	vfs.FS
	stuck *atomic.Bool
	freed <-chan struct{}
}

func (s stickyCompactions) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if s.stuck.Load() {
		return stuckCompactions{s.FS, s.freed}.Create(name, category)
	}
	return s.FS.Create(name, category)
}

func TestDebtRisesWhileCompactionIsStuckAndIsThenPaid(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var stuck atomic.Bool
		freed := make(chan struct{})
		d := mustOpen(t, stickyCompactions{vfs.NewMem(), &stuck, freed})
		defer d.Close()
		flushesTolerated := flushesGathered(defaultMemory) + flushesMeanwhile
		flush := func(times int) (debt int) {
			for range times {
				must(t, put(d, "\x20row", noise(100)))
				must(t, d.flusher.flush())
				synctest.Wait()
			}
			return d.Debt()
		}
		if debt := flush(3 * flushesTolerated); debt != 0 {
			t.Errorf("a debt of %d while compaction keeps up", debt)
		}
		stuck.Store(true)
		if debt := flush(flushesTolerated + 5); debt < 5 {
			t.Errorf("a debt of %d while it is stuck", debt)
		}
		close(freed)
		if debt := flush(1); debt != 0 {
			t.Errorf("a debt of %d is left", debt)
		}
	})
}
