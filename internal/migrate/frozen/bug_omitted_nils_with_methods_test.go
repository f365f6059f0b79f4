package frozen

import "testing"

func TestBugOmittedNilsWithMethodsAreReadAsZeros(t *testing.T) {
	var read zeroless[[2]int]
	if got, _ := checkedFate(t, zeroless[[2]maybe]{}, &read); got == fits {
		t.Errorf("two limits that were not set are read as %v", read.V)
	}
}
