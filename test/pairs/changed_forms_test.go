package pairs

import "testing"

func TestBugChangedFormOfAnotherPackageIsMisread(t *testing.T) {
	replay(t,
		1000102, 1000449, 1000571, 1000578, 1002441, 1003077, 1004313, // another package's unexported fields
		1000296, 1000442, 1000498, // an unexported nil
		1000245, 1000307, 1000446, // a library's value
		1000893, 1004552, 1005469, // a list's length, or a float's bits
		1006314, 1007007, // two top bits
		1000400, 1000525, 1002228) // a handwritten form that passed for a gob
}

// A member from the clock lies beneath a marshaler's second struct, whose members are not named like its fields. Another field
// of that struct loses a pointer. No nil is stored, and the member which varies lies elsewhere.
func TestBugClockMemberDoubtsAnotherField(t *testing.T) { replay(t, 160192) }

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

func TestBugInsertedFieldReadsOtherBytes(t *testing.T) {
	replay(t, 1000271, 1000788, 1010340, 1010512, 1012283, 1014504,
		1032812, // within what was no struct
		1012490) // which reads the bytes of a removed field
}

func TestBugMovedStateFindsAFieldEmpty(t *testing.T) { replay(t, 1013882) }

// A struct with unexported fields is stored by JSON methods, which copy them to and from another struct. The stamp does not
// have that one's names and tags, and yet a field that is retyped must not be misread.
func TestBugWireStructHidesARetype(t *testing.T) {
	replay(t, 259, 2556, 2802, 5234, 20131, 22441, 23001, 25515)
}
