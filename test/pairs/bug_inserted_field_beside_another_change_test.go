//go:build openbugs

package pairs

import "testing"

// A struct before the inserted field has grown too, or is a gob that describes itself anew, so the stored form lacks the bytes that now lead up to it.
func TestBugInsertedFieldBesideAnotherChange(t *testing.T) { replay(t, 1012254, 1037748) }
