package host

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestTheCrashWindowOpensAfterAFixAndOnlyThen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var w crashWindow
		round := func(ctx context.Context, retries int, harmless bool) time.Duration {
			began := time.Now()
			var all sync.WaitGroup
			for range retries {
				all.Go(func() {
					if w.enter(ctx) {
						time.Sleep(time.Second)
						w.leave(harmless)
					}
				})
			}
			all.Wait()
			return time.Since(began)
		}
		if took := round(t.Context(), 1000, true); took > 10*time.Second {
			t.Errorf("mended messages took %v", took)
		}
		session, end := context.WithTimeout(t.Context(), 3*time.Second)
		defer end()
		round(session, 100, false)
		if took := round(t.Context(), 100, false); took != 100*time.Second/minCrashWindow {
			t.Errorf("crashes took %v", took)
		}
	})
}
