//go:build openbugs

package host_test

import (
	"testing"
	"time"
)

// The workspace has room for one of these 17 actors at a time, and nothing tells the quick one from
// the slow ones before they have run. So if it comes due in their burst, it waits for all that were due before it.
func TestBugLargeActorWaitsForItsLike(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		if late := lateAfter(w, 100*time.Millisecond, 0, 1, 900<<10); late > 15*time.Second {
			t.Errorf("beside 16 slow actors of its own size, an actor's timer fired %v late", late.Round(time.Second))
		}
	})
}
