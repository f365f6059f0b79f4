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
