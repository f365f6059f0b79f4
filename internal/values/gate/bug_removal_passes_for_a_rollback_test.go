//go:build openbugs

package gate_test

import "testing"

// Each of these is also the rollback of the second release, which must be admitted.
func TestBugRemovalIsToldFromARollback(t *testing.T) {
	checkVerdicts(t, []verdictCase{
		{"a removal of a field", history(state[cents](), state[noted]()), state[cents](), "refused"},
		{"a removal of a message", history(items[cents](), message[cents]()), items[cents](), "refused"},
	})
}
