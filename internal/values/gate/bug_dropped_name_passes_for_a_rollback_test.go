//go:build openbugs

package gate_test

import "testing"

// A third release brings the field back, and has the first one's schema. A host of the second erases what it stores there.
func TestBugDroppedNameThatReturnsIsToldFromARollback(t *testing.T) {
	checkVerdicts(t, []verdictCase{
		{"a dropped name that returns", history(state[noted](), state[unnote]()), state[noted](), "refused"},
	})
}
