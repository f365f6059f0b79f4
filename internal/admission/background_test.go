package admission

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// Requests queue in every round, for longer than anything may be put off.
func TestNoBackgroundWorkStarvesUnderLastingOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const loops = 4
		q := &Queue{scheduler: newScheduler(2), debt: func() int { return 0 }, wake: make(chan struct{}, 1)}
		q.metrics = newMetrics(prometheus.NewRegistry(), q)
		var worked [loops]atomic.Int64
		var longest, latest atomic.Int64 // of a loop's waits, and of brief tasks'
		var over atomic.Bool
		var running sync.WaitGroup
		for i := range loops {
			running.Go(func() {
				for slicer := (Slicer{Queue: q}); !over.Load(); {
					time.Sleep(slice / 2) // its work
					worked[i].Add(int64(slice / 2))
					began := time.Now()
					slicer.Step()
					longest.Store(max(longest.Load(), int64(time.Since(began))))
				}
			})
		}
		var asked, started atomic.Int64
		began := time.Now()
		runRound := func() {
			time.Sleep(roundTarget)
			q.release(round{now: time.Now(), busy: roundTarget, elapsed: roundTarget})
		}
		for time.Since(began) < 3*time.Second {
			for range 200 {
				q.Submit(&Task{Cost: 1, Start: func(time.Duration, *api.Error) {}})
			}
			for range 10 {
				at := time.Now()
				asked.Add(1)
				q.Later(func() {
					started.Add(1)
					latest.Store(max(latest.Load(), int64(time.Since(at))))
				})
			}
			runRound()
			if time.Since(began) < Patience && (started.Load() > 0 || worked[0].Load() > int64(2*slice)) {
				t.Fatal("background work did not stand back at first")
			}
		}
		for i := range worked {
			if share := float64(worked[i].Load()) / float64(time.Since(began)); share < 0.9/owedParts/loops {
				t.Errorf("loop %d had %.1f%% of a processor", i, 100*share)
			}
		}
		if waited := time.Duration(longest.Load()); waited > Patience+loops*roundTarget {
			t.Errorf("a loop stood still for %v", waited)
		}
		if waited := time.Duration(latest.Load()); waited > Patience+roundTarget || started.Load() < asked.Load()*9/10 {
			t.Errorf("%d of %d brief tasks started, and one waited %v", started.Load(), asked.Load(), waited)
		}
		over.Store(true)
		for range 100 {
			runRound()
		}
		running.Wait()
	})
}
