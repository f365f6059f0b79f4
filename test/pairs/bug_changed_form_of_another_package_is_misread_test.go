package pairs

import "testing"

func TestBugChangedFormOfAnotherPackageIsMisread(t *testing.T) {
	replay(t,
		1000102, 1000449, 1000571, 1000578, // another package's unexported fields
		1000296, 1000442, 1000498, // an unexported nil
		1000245, 1000307, 1000446, // a library's value
		1000400, 1000525) // a handwritten form that passed for a gob
}
