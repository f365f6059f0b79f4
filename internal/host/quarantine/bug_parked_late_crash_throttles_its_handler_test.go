//go:build openbugs

package quarantine

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/host/sandbox"
)

// A parked message crashes by a time.AfterFunc, and has just been retried.
func TestBugParkedLateCrashThrottlesItsHandler(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := withSandbox(t, func(crash func()) sandbox.Program {
			return handling(func(in app.Input) error {
				if in.Body == nil {
					time.AfterFunc(time.Millisecond, crash)
				}
				return nil
			})
		})
		parked := call(1)
		parked.Crashed = true
		inNode(t, q, parked)
		began, served := time.Now(), 0
		for number := uint64(2); served < 100 && time.Since(began) < 15*time.Second; number++ {
			if inNode(t, q, callThat(number, "sound")) {
				served++
			}
		}
		if served < 100 {
			t.Errorf("the handler is throttled: %d of 100 sound calls ran in 15 s", served)
		}
	})
}
