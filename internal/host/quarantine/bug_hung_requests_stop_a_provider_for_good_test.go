package quarantine

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/host/sandbox"
)

// The provider ignores its context. Requests that it makes during an outage are never answered.
func TestBugHungRequestsStopAProviderForGood(t *testing.T) {
	for name, start := range map[string]func(*testing.T) *Quarantine{
		"with a sandbox": func(t *testing.T) *Quarantine { return withSandbox(t, harmless) },
		"without":        func(*testing.T) *Quarantine { return open("") },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var mended atomic.Bool
				var hung atomic.Int32
				q := start(t)
				q.program = sandbox.Program{Services: app.Services{"bank": {Timeout: time.Second, Try: func(context.Context, string, []byte) (app.Result, error) {
					if !mended.Load() {
						hung.Add(1)
						<-t.Context().Done()
					}
					return app.Result{}, nil
				}}}}
				// pay makes that many new calls at once, and takes 3 s.
				var numbers atomic.Uint64
				pay := func(count int) int {
					var paid atomic.Int32
					for range count {
						go func() {
							if _, err := q.Await(t.Context(), callTo("bank", numbers.Add(1)), 2*time.Second); err == nil {
								paid.Add(1)
							}
						}()
					}
					time.Sleep(3 * time.Second)
					return int(paid.Load())
				}

				pay(refuseAbandoned)
				for range 20 {
					pay(10)
				}
				if leaked := hung.Load() - refuseAbandoned; leaked > 6 {
					t.Errorf("in a further minute of the outage, %d more calls hung", leaked)
				}
				mended.Store(true)
				for range 4 {
					pay(1)
				}
				if paid := pay(30); paid != 30 {
					t.Errorf("12 s after the outage, %d of 30 calls were made", paid)
				}
				mended.Store(false)
				pay(10)
				before := hung.Load()
				if pay(10); hung.Load() > before+1 {
					t.Errorf("a second outage is not noticed: %d more calls hung", hung.Load()-before)
				}
			})
		})
	}
}
