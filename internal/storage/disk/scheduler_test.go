package disk

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// backlog is a store with compactions that wait for their turn.
type backlog struct {
	pebble.DBForCompaction
	allowed, waiting, asked atomic.Int64
	duringSchedule          func()
}

func (b *backlog) GetAllowedWithoutPermission() int {
	b.asked.Add(1)
	return int(b.allowed.Load())
}

func (b *backlog) Schedule(pebble.CompactionGrantHandle) bool {
	started := b.waiting.Load() > 0
	if started {
		b.waiting.Add(-1)
	}
	if f := b.duringSchedule; f != nil {
		b.duringSchedule = nil
		f()
	}
	return started
}

func TestSchedulerStartsWhatWaitsAndOtherwiseSleeps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, b := newScheduler(), new(backlog)
		b.allowed.Store(1)
		s.Register(2, b)
		defer s.Unregister()
		expect := func(when string, running, waiting int64) {
			t.Helper()
			if synctest.Wait(); s.running.Load() != running || b.waiting.Load() != waiting {
				t.Fatalf("%s: %d run and %d wait, want %d and %d", when, s.running.Load(), b.waiting.Load(), running, waiting)
			}
		}
		ask := func() {
			if ok, _ := s.TrySchedule(); !ok {
				b.waiting.Add(1)
			}
		}
		ask()
		ask()
		ask()
		expect("at first", 1, 2)
		s.Done()
		expect("after a compaction", 1, 1)
		b.allowed.Store(2)
		s.UpdateGetAllowedWithoutPermission()
		expect("after a flush", 2, 0)

		b.duringSchedule = ask // while the free place is reserved, for nothing
		s.Done()
		expect("after a refusal in a race", 2, 0)

		asked := b.asked.Load()
		if time.Sleep(time.Hour); b.asked.Load() != asked {
			t.Fatal("it polls")
		}
	})
}
