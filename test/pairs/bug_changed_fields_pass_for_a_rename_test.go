//go:build openbugs

package pairs

import "testing"

// In each, a struct of another package lacks an unexported field, and has new ones in its place that write the same bytes.
func TestBugChangedFieldsPassForARename(t *testing.T) {
	replay(t,
		1041960, // one is removed and the next renamed, which looks like a rename of the first and a new field at the end
		1050606) // one takes the place of another, which looks like a new type for the same value
}
