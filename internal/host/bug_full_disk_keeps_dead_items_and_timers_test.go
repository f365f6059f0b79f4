//go:build openbugs

package host_test

import (
	"testing"
	"time"
)

// These are two more cases of TestAFullNodeResumesOnceActorsAreEndedOrErased. They fail in some runs.
func TestBugFullDiskKeepsDeadItemsAndTimers(t *testing.T) {
	for range 4 {
		for place, message := range map[string]string{"item": "clear", "timer": "$erase"} {
			t.Run(place+" "+message, func(t *testing.T) {
				runAttics(t, time.Hour, nil, func(a *attics) { a.resumeOnceFull(place, message) })
			})
		}
	}
}
