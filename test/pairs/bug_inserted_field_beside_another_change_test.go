//go:build openbugs

package pairs

import "testing"

func TestBugInsertedFieldBesideAnotherChange(t *testing.T) {
	replay(t,
		1012254, 1037748, // a struct before it has grown, or is a gob, so the stored form lacks the bytes that now lead up to it
		1031113,          // it is a struct, which is written with another length than was read
		1030633, 1036183) // it takes the byte that another field's pointer had, so the form is as long as it was
}
