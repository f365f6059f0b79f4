//go:build openbugs

package sandbox

import (
	"testing"
	"testing/synctest"
)

func TestBugTwoKillsConvictAHandlerWithScratchMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, crashes, strays := crampedPool(t, false)
		if trickle(t, pool); crashes.Load() > 2 || strays.Load() > 0 {
			t.Errorf("sound calls have crashed %d children, and are blamed for %d", crashes.Load(), strays.Load())
		}
	})
}
