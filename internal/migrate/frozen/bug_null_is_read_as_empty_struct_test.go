package frozen

import "testing"

func TestBugNullIsReadAsEmptyStruct(t *testing.T) {
	type limits = own[omitting[int]] // whose zero is written as {}
	wantFate(t, added, of[*limits]{}, new(of[limits]))
	wantFate(t, added, []*limits{nil}, new([]limits))
	wantFate(t, fits, of[*limits]{&limits{}}, new(of[limits]))
}

func TestBugNullIsReadAsEmptyStructBeneathMethods(t *testing.T) {
	wantFate(t, added, of[*omitting[int]]{}, new(own[of[omitting[int]]]))
	wantFate(t, fits, of[*omitting[int]]{&omitting[int]{}}, new(own[of[omitting[int]]]))
}
