package host

import (
	"sync"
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
