//go:build openbugs

package host_test

import (
	"testing"
	"time"
)

// Only the history has the first body. The receipt, which outlives it, has a hash.
func TestBugLateRedeliveryGets409(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.retention = 70 * time.Second
		w.chargeAndDeploy()
		w.Must((<-w.beginDue("due", "old", laterDueBody)).err)
		time.Sleep(3 * w.retention)
		w.Must((<-w.beginDue("due", "old", firstDueBody)).err)
		if a := <-w.beginDue("due", "old", laterDueBody); a.err != nil {
			t.Errorf("after the retention a redelivery gets %v", a.err)
		}
	})
}
