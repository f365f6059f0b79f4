package host

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestWatchdogLeavesOutOnePauseOfTheProcess(t *testing.T) {
	const timeout = 2 * time.Second
	for _, pause := range []time.Duration{0, timeout - time.Millisecond, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			barked, began := make(chan struct{}), time.Now()
			d := newWatchdog(func() { close(barked) })
			d.set(timeout)
			if pause > 0 { // Its clock leaps, and its timer is overdue.
				d.born = d.born.Add(-pause)
				d.timer.Reset(0)
			}
			<-barked
			if ran := time.Since(began); ran > timeout || ran < timeout*3/4 || pause == 0 && ran != timeout {
				t.Errorf("after a pause of %v, the call ran for %v", pause, ran)
			}
		})
	}
}

func TestBugLongEndStopsItsHandler(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = 2 * time.Second
		f := newForecast(1)
		first := f.begin(timeout)
		defer time.AfterFunc(time.Minute, first.cancel).Stop() // it renews its time until then
		for _, limit := range []time.Duration{maxPlaceWait + timeout, maxPlaceWait} {
			began := time.Now()
			if f.begin(timeout); time.Since(began) > limit {
				t.Errorf("a run has waited %v for another actor's End", time.Since(began))
			}
			time.Sleep(2 * timeout)
		}
	})
}
