//go:build openbugs

package quarantine

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// Both children that a sound call is given are killed from outside while it runs.
func TestBugTwoKillsOfSandboxesFailASoundCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var runs atomic.Int32
		q := withKillableSandbox(t, func(kill func()) error {
			if runs.Add(1) <= 2 {
				kill()
			}
			return nil
		})
		q.learn(diedAt(call(1)))
		if _, _, err := q.Divert(t.Context(), call(1), 2*time.Second); err != nil {
			t.Errorf("a sound call has failed: %v", err)
		}
	})
}

// A sound handler that needs the node was busy at two crashes a week ago. The node restarts, and reads its history.
func TestBugRestartFailsABystanderOfOldCrashes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, second := diedAt(call(1)), diedAt(call(2))
		first.Crashed, second.Crashed = true, true
		time.Sleep(7 * 24 * time.Hour)
		q := withKillableSandbox(t, func(func()) error { panic("nil map") })
		q.learn(first, second)
		if _, _, err := q.Divert(t.Context(), call(3), 2*time.Second); err != nil {
			t.Errorf("a sound call has failed: %v", err)
		}
	})
}
