package pairs

import "testing"

func TestBugInsertedFieldBesideAnotherChange(t *testing.T) {
	replay(t,
		1012254, 1037748, // a struct before it has grown, or is a gob, so the stored form lacks the bytes that now lead up to it
		1031113,          // it is a struct, which is written with another length than was read
		1030633, 1036183) // it takes the byte that another field's pointer had, so the form is as long as it was
}

// Each of these adds or removes a field in the middle of a form.
func TestBugShiftedFieldsKeepTheirDigests(t *testing.T) {
	replay(t, 1041903, 1041991, 1042039, 1043769, 1045919, 1046155, 1046239, 1047035, 1048815,
		1012527, 1050718, 1052105, 1052413, 1053381, 1054009, 1061057, 1061667, 1300327, 1301369)
}
