//go:build openbugs

package schema

import "testing"

// The second kind never had the field, but might have written the object that has it.
func TestBugFieldOfOneKindCannotBeDropped(t *testing.T) {
	stored := twoKinds[withRate, withoutRate]{[2]any{withRate{9, 3}, withoutRate{9}}}
	if got, err := fate(t, stored, new(twoKinds[droppedRate, withoutRate])); got != fits {
		t.Errorf("within a union, a field cannot be dropped: %v", err)
	}
}
