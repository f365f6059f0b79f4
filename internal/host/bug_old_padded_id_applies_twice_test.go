//go:build openbugs

package host_test

import "testing"

// A gateway of cluster version 2 passed on a batch's id with its padding, as the first send does here. The same
// id in a header arrives without it, and must be known for a repeat after the upgrade.
func TestBugOldPaddedIDAppliesTwice(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.Must((<-w.begin("a", "INV-812   ", "", note{Line: "fee"})).err)
		w.moveTo(w.Nodes[1])
		if a := <-w.begin("a", "INV-812", "", note{Line: "fee"}); a.err == nil && !a.Duplicate {
			t.Errorf("the fee was applied again, at position %d", a.Position)
		}
	})
}
