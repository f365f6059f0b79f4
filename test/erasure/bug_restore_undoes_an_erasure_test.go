//go:build openbugs

package erasure_test

import "testing"

// The backup is the same whether or not an erasure followed it.
func TestBugRestoreUndoesAnErasure(t *testing.T) {
	inRegistry(t, func(r *registry) {
		r.loseErasure()
		if name := get[struct{ State person }](r, ann).State.Name; name != "" {
			r.t.Errorf("the erased name %s is back", name)
		}
	})
}
