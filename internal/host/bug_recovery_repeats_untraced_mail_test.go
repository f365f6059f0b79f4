//go:build openbugs

package host_test

import "testing"

// Cluster version 3 gave a message with ForgetID a cause that was random and nothing else. A recovery
// loses such a turn, it is taken again, and its mail cannot be traced to what came before.
func TestBugRecoveryRepeatsUntracedMail(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.relayLines(1, "~lost")
		w.relayLines(afterRecovery, "~again")
		if turns := w.position("b"); turns != 1 {
			t.Errorf("the mail of 1 turns was applied %d times", turns)
		}
	})
}
