package host_test

import "testing"

// A lost turn had sent two lines. Taken again it sends one more, in a scope that the receiver has not seen.
func TestBugNewScopeHidesRepeatedSibling(t *testing.T) {
	for _, before := range []string{"no scope", "another scope"} {
		t.Run(before, func(t *testing.T) {
			inWorld(t, func(t *testing.T, w *world) {
				bank := w.withBank()
				lost := w.orders(1, "net", "tax")
				if before != "no scope" {
					inScope(before, 0, lost)
				}
				w.relayPast(lost, nil)
				again := inScope("new", 0, w.orders(afterRecovery, "discount", "net", "tax"))
				w.relayPast(again, func(number uint64) bool { return number != afterRecovery })
				if _, keys, _ := bank.seen(); keys != 3 {
					t.Errorf("3 lines have led to %d calls", keys)
				}
			})
		})
	}
}
