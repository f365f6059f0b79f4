package pairs

import "testing"

// A member from the clock lies beneath a marshaler's second struct, whose members are not named like its fields. Another field
// of that struct loses a pointer. No nil is stored, and the member which varies lies elsewhere.
func TestBugClockMemberDoubtsAnotherField(t *testing.T) { replay(t, 160192) }
