package host

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// On starved cores a handler's first run may be slow just because it writes so much.
func TestNoRunGoesUnforecastHoweverLongTheFirstTakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout, written = 2 * time.Second, 7 << 20
		f := newForecast(1)
		first := f.begin(timeout)
		var others sync.WaitGroup
		for range 10 {
			others.Go(func() {
				defer f.begin(timeout).cancel()
				if got := f.bytes.Load(); got != written {
					t.Errorf("a run began with a forecast of %d", got)
				}
			})
		}
		time.Sleep(4 * maxPlaceWait)
		first.end(written)
		others.Wait()
	})
}

func TestFewOfASlowHandlersRunsEncodeASurprise(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const places = 2
		f := newForecast(places)
		var encoded atomic.Int32
		var runs sync.WaitGroup
		for range 100 {
			runs.Go(func() {
				e := &encoder{forecast: f}
				defer e.end()
				if e.begin() {
					encoded.Add(1)
					time.Sleep(20 * time.Millisecond)
					run{forecast: f}.end(4 << 20)
				}
			})
		}
		if runs.Wait(); encoded.Load() != places {
			t.Errorf("%d runs encoded 4 MiB that nobody had reserved", encoded.Load())
		}
	})
}

func TestOnePauseMakesNoQuickHandlerCostly(t *testing.T) {
	f, pause := newForecast(32), 20*time.Millisecond
	f.noteCost(time.Second, time.Second)
	for range 32 {
		f.noteCost(time.Second, time.Second+pause)
	}
	if f.costly() {
		t.Errorf("after one pause it costs %d", f.cost.Load())
	}
	for range 8 {
		f.noteCost(time.Second+pause, time.Second+2*pause)
	}
	if !f.costly() {
		t.Errorf("it has stayed slow, and costs only %d", f.cost.Load())
	}
}
