package frozen

import "testing"

// The reader has dropped a field of that name from another struct.
func TestBugDroppedNamesakeHidesAPointerToZero(t *testing.T) {
	type (
		tidied struct {
			Gone Dropped `json:"Owner,omitzero"`
			Fee  int
		}
		later struct {
			Hidden ownedBy[int, *of[int]] `json:"-"`
			Other  tidied
		}
		earlier struct {
			Hidden of[int] `json:"-"`
			Other  tidied
		}
	)
	stored := later{Hidden: ownedBy[int, *of[int]]{900, &of[int]{}}}
	if got, _ := checkedFateOf(savedAt10(t, gobbed[later]{stored}), new(gobbed[earlier])); got == fits {
		t.Error("an old host drops the field of a struct, which pointed to zero")
	}
}
