//go:build openbugs

package frozen

import "testing"

// The form writes every text that the enum lacks as the first, so no change to the field shows that it is stored.
func TestBugBinaryEnumPassesForDerived(t *testing.T) {
	if readSwapped(t, "card", "cash") == nil {
		t.Error("what another release stored as its first means of payment is read as another")
	}
}
