package frozen

import "testing"

func TestBugOmittedArrayOfNilsIsReadAsZeros(t *testing.T) {
	wantFate(t, added, zeroless[[2]*int]{}, new(zeroless[[2]int]))
	wantFate(t, added, zeroless[[2]*int]{}, new(of[[2]int]))
	wantFate(t, added, zeroless[[2][2]*int]{}, new(zeroless[[2][2]int]))
	wantFate(t, added, zeroless[[2]of[*int]]{}, new(zeroless[[2]of[int]]))
	wantFate(t, added, zeroless[of[[2]*int]]{}, new(zeroless[of[[2]int]]))

	everywhere[zeroless[[2]*int]](t, fits, zeroless[[2]int]{})
	everywhere[zeroless[[3]*int64]](t, fits, zeroless[[2]*int32]{})
	everywhere[zeroless[[2]fee]](t, fits, zeroless[[2]struct{ Cents int }]{})
}
