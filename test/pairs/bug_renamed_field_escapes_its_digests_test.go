package pairs

import "testing"

// A binary state's field is renamed, and in the same release its form is changed or moved.
func TestBugRenamedFieldEscapesItsDigests(t *testing.T) {
	replay(t, 1002990, 1004427, 1008027, 1008230, 1033007)
}
