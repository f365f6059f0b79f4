package pairs

import "testing"

// One release has a marshaler's second struct, whose members are not named like its fields, and the other has not. It also
// gives one field a pointer. No name says which of two pointers that is, and the other is nil.
func TestBugRenamedFieldsAreRefused(t *testing.T) { replay(t, 103206) }
