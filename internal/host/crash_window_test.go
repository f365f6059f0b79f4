package host

import (
	"context"
	"sync"
	"sync/atomic"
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

// Retries that wait in their actors' mailboxes give their places up, and those that run do not.
func TestBugBusyActorsHoldParkedCrashRetries(t *testing.T) {
	for _, running := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			var w crashWindow
			var begun atomic.Bool
			begun.Store(running)
			for range minCrashWindow {
				w.enter(t.Context())
				defer w.holdFor(&begun)(false)
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			if entered := w.enter(ctx); entered == running {
				t.Errorf("the others are running: %v; a third has a place: %v", running, entered)
			}
		})
	}
}
