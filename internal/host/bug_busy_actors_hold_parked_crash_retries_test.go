package host

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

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
