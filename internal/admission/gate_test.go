package admission

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestAGateBoundsOnlyRunsThatCompute(t *testing.T) {
	const cores, runs = 3, 40
	for name, c := range map[string]struct {
		codes    int
		sleep    bool
		mostEver int32 // at once
		mostLate int32 // once the first have ended
	}{
		"computing":  {codes: 1, mostEver: cores + 1, mostLate: cores + 1},
		"sleeping":   {codes: 1, sleep: true, mostEver: runs},
		"four codes": {codes: 4, mostEver: 4 * (cores + 1), mostLate: cores + 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			gates, began := NewGates[int](cores), time.Now()
			gates.processors.idle = func() bool { return c.sleep }
			var mu sync.Mutex
			var inside, mostEver, mostLate int32
			var all sync.WaitGroup
			for i := range runs {
				all.Go(func() {
					gate := gates.Of(i % c.codes)
					if !gate.TryEnter() && gate.Enter(t.Context(), func() {}) != nil {
						t.Error("a run was not let in")
					}
					defer gate.Leave()
					mu.Lock()
					inside++
					mostEver = max(mostEver, inside)
					if since := time.Since(began); since > 1500*time.Millisecond && since < 4500*time.Millisecond {
						mostLate = max(mostLate, inside)
					}
					mu.Unlock()
					time.Sleep(time.Second)
					mu.Lock()
					inside--
					mu.Unlock()
				})
			}
			if synctest.Wait(); !gates.Of(-1).TryEnter() {
				t.Errorf("%s: other code must wait", name)
			}
			if all.Wait(); mostEver != c.mostEver || mostLate != c.mostLate {
				t.Errorf("%s: %d runs at once, and %d later", name, mostEver, mostLate)
			}
		})
	}
}

// This takes real time. It fails if a release of Go stops counting its busy goroutines.
func TestNoProcessorIsIdleBesideEndlessLoops(t *testing.T) {
	cores := runtime.GOMAXPROCS(0)
	var over atomic.Bool
	var loops sync.WaitGroup
	for range 4 * (cores + 1) {
		loops.Go(func() {
			for !over.Load() {
			}
		})
	}
	idle := NewGates[int](cores).processors.idle
	if idle() {
		t.Error("a processor counts as idle")
	}
	over.Store(true)
	for loops.Wait(); !idle(); {
		time.Sleep(time.Millisecond)
	}
}
