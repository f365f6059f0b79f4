package disk

import (
	"crypto/rand"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/storage/runs"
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

// slowRewriting stands for a processor that merges or compacts so many bytes a second.
type slowRewriting struct {
	vfs.FS
	rate int
}

func (s slowRewriting) Create(path string, c vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := s.FS.Create(path, c)
	if err != nil || c != runs.Rewriting && c != "pebble-compaction" {
		return file, err
	}
	return &pacedFile{file, func(bytes int) { time.Sleep(time.Duration(bytes) * time.Second / time.Duration(s.rate)) }}, nil
}

// Requests wait all the time, as they do on a saturated node and on one that a debt has slowed.
func TestRewritingKeepsUpWhileRequestsQueue(t *testing.T) {
	for name, c := range map[string]struct {
		kind byte
		rate int // enough for the writes, but not in slices
	}{
		"merges":      {KindReceipt, 16 << 20},
		"compactions": {KindDirectory, 64 << 20},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				e := env.System(slog.New(slog.DiscardHandler))
				e.FS, e.Metrics = slowRewriting{vfs.NewMem(), c.rate}, prometheus.NewRegistry()
				d, err := Open(e, testDir, "n1", WithMemory(4<<20))
				must(t, err)
				defer d.Close()
				q := admission.NewQueue(admission.Config{Env: env.Env{Metrics: e.Metrics}, Debt: func() int { return 100 }})
				defer q.Close()
				q.Charge(1 << 30)
				go q.Wait(t.Context(), admission.Task{Flow: admission.Flow{Class: admission.Promised}, Cost: 1})
				d.PaceBy(q)
				for i := range 3000 {
					must(t, put(d, string(c.kind)+rand.Text(), noise(32<<10)))
					if d.Debt() > 0 {
						t.Fatalf("there is a debt after %d writes", i)
					}
					time.Sleep(10 * time.Millisecond)
				}
			})
		})
	}
}
