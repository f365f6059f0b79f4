package disk

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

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

func TestCompactionFollowsTheWritesUnlessItIsNeededSoon(t *testing.T) {
	for name, c := range map[string]struct {
		ahead          bool
		awaited        int32
		appliedPerStep int64
		waits          bool
	}{
		"nothing is applied": {ahead: true, waits: true},
		"much is applied":    {ahead: true, appliedPerStep: 8 << 20},
		"a debt is near":     {},
		"a purge waits":      {ahead: true, awaited: 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			var d debt
			d.ahead.Store(c.ahead)
			d.awaited.Store(c.awaited)
			applied, began := int64(0), time.Now()
			pace := d.spread(func() int64 { return applied })
			for range 100 {
				applied += c.appliedPerStep
				pace(1 << 20)
			}
			if took := time.Since(began); c.waits && took < time.Second || !c.waits && took > 0 {
				t.Errorf("if %s, 100 MiB take %v", name, took)
			}
		})
	}
}
