package frozen

import (
	"encoding/json"
	"testing"
	"time"
)

func TestBugZeroStructIsRefused(t *testing.T) {
	type bill struct {
		Lines []int `json:",omitempty"`
		Cents int
	}
	empty := bill{Lines: []int{}}
	for _, value := range []any{own[zeroless[bill]]{zeroless[bill]{empty}}, wired[int, bill]{1, empty}} {
		_, err := Encode(value)
		wantError(t, "saving an empty slice", err, "")
	}
	wantFate(t, fits, limited[time.Time]{}, new(unlimited[time.Time]))
	wantFate(t, added, limited[*time.Time]{new(time.Time)}, new(unlimited[time.Time]))
}

// unlimited is a limited whose second struct has gained omitzero.
type unlimited[T any] limited[T]

func (u unlimited[T]) MarshalJSON() ([]byte, error) { return json.Marshal(zeroless[T]{u.limit}) }

func (u *unlimited[T]) UnmarshalJSON(data []byte) error { return (*limited[T])(u).UnmarshalJSON(data) }

func TestStructWhoseOnlyPointerIsDroppedIsRead(t *testing.T) {
	everywhere[zeroless[zeroless[Dropped]]](t, fits, zeroless[of[*bool]]{of[*bool]{new(true)}})
}

func TestZeroStructHidesNoExplicitNull(t *testing.T) {
	type cleared struct {
		Limit maybe `json:",omitzero"`
		Cents int
	}
	wantFate(t, added, own[zeroless[cleared]]{zeroless[cleared]{cleared{Limit: maybe{given: true}}}}, new(own[zeroless[struct{ Cents int }]]))
}
