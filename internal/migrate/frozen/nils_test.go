package frozen

import (
	"encoding/json"
	"math/big"
	"regexp"
	"testing"
)

func TestBugNilRatIsReadAsZero(t *testing.T) {
	everywhere[zeroless[big.Rat]](t, added, zeroless[*big.Rat]{})
	everywhere[zeroless[big.Float]](t, added, zeroless[*big.Float]{})
	everywhere[zeroless[regexp.Regexp]](t, added, zeroless[*regexp.Regexp]{})
	everywhere[zeroless[big.Rat]](t, added, zeroless[maybe]{})
	wantFate(t, added, hiding[*big.Rat]{}, new(hiding[big.Rat]))
	wantFate(t, fits, zeroless[*big.Rat]{big.NewRat(1, 3)}, new(zeroless[big.Rat]))
}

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

// A field has been renamed, and is null. To read the one that is missing as zero would turn "no limit" into a limit of 0.
func TestBugNullRenameReadsAsZero(t *testing.T) {
	for _, into := range []any{new(fee), new(wrapped), new(own[fee])} {
		wantError(t, into, Decode([]byte(`{"Max":null}`), into), "renamed")
		wantError(t, into, Decode([]byte(`{"Cents":1,"Max":null}`), into), "")
	}
	// It has gained omitempty, and a neighbour.
	wantError(t, "no rename", Decode([]byte(`{"Max":null}`), new(own[struct {
		Max   *int `json:",omitempty"`
		Cents int
	}])), "")
}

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

func TestBugOmittedNilsWithMethodsAreReadAsZeros(t *testing.T) {
	var read zeroless[[2]int]
	if got, _ := checkedFate(t, zeroless[[2]maybe]{}, &read); got == fits {
		t.Errorf("two limits that were not set are read as %v", read.V)
	}
}

// nullText is null unless it is valid, as the optionals of database drivers are.
type nullText struct {
	Text  string
	Valid bool
}

func (n nullText) MarshalJSON() ([]byte, error) {
	if !n.Valid {
		return []byte("null"), nil
	}
	return json.Marshal(n.Text)
}

func (n *nullText) UnmarshalJSON(data []byte) error {
	n.Valid = string(data) != "null"
	return json.Unmarshal(data, &n.Text)
}

func TestBugOmitzeroOnAnOptionalStopsItsActor(t *testing.T) {
	everywhere[of[nullText]](t, fits, zeroless[nullText]{})
	everywhere[omitting[nullText]](t, fits, zeroless[nullText]{})
	everywhere[zeroless[nullText]](t, fits, of[nullText]{})
}

func TestOptionalWhoseNullIsAValueNeedsItsOmitzero(t *testing.T) {
	wantFate(t, added, zeroless[maybe]{}, new(of[maybe]))
}
