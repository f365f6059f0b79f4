package host

import (
	"testing"
	"testing/synctest"
	"time"
)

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
