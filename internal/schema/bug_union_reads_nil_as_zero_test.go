package schema

import (
	"encoding/json"
	"reflect"
	"testing"
)

func TestBugUnionReadsNilAsZero(t *testing.T) {
	type charge struct {
		Rate int `json:",omitempty"`
	}
	type plain = charge
	{
		type charge struct { // of the same name, as in the next release
			Rate *int `json:",omitempty"`
		}
		// turn saves some kinds in place of a stored value, and checks how the release without the pointer then fares.
		turn := func(what string, old []byte, want int, kinds ...any) []byte {
			t.Helper()
			var entries of[[]ledgerEntry]
			for _, kind := range kinds {
				entries.V = append(entries.V, ledgerEntry{kind})
			}
			if _, isPlain := kinds[0].(plain); isPlain {
				readsEventsAs[plain]()
			} else {
				readsEventsAs[charge]()
			}
			data, err := EncodeStamped(entries)
			wantError(t, what, err, "")
			data = Replacing(old, WithKinds(data, entries), reflect.TypeOf(entries))
			wantError(t, what, Decode(data, new(of[[]ledgerEntry])), "")
			readsEventsAs[plain]()
			if got, err := fateOf(data, new(of[[]ledgerEntry])); got != want {
				t.Errorf("%s fares as %d, want %d: %v", what, got, want, err)
			}
			return data
		}
		unset := turn("a nil", nil, added, charge{})
		turn("a nil that is saved again", unset, added, charge{})

		zero := turn("a zero", nil, fits, plain{}, plain{3})
		zero = turn("a former zero", zero, fits, charge{}, charge{new(3)})
		zero = turn("a former zero that is saved again", zero, fits, charge{}, charge{new(3)}, charge{new(4)})
		turn("a new nil beside it", zero, added, charge{}, charge{new(3)}, charge{new(4)}, charge{})
		turn("a nil in place of a value", zero, added, charge{new(3)}, charge{})
	}
}

type (
	droppedRate struct {
		Fee  int
		Rate Dropped `json:",omitzero"`
	}
	withRate    struct{ Fee, Rate int }
	withoutRate struct{ Fee int }
)

// twoKinds has JSON methods around two interfaces.
type twoKinds[A, B any] struct{ Kinds [2]any }

func (k twoKinds[A, B]) MarshalJSON() ([]byte, error) { return json.Marshal(k.Kinds) }

func (k *twoKinds[A, B]) UnmarshalJSON(data []byte) error {
	var (
		a A
		b B
	)
	err := json.Unmarshal(data, &[2]any{&a, &b})
	k.Kinds = [2]any{a, b}
	return err
}

func TestBugFieldOfAKindCannotBeDropped(t *testing.T) {
	if fateOfKind[droppedRate](t, withRate{9, 3}) != fits {
		t.Error("within a union, a field cannot be dropped")
	}
	type charge struct {
		Fee  int
		Rate *int     `json:",omitempty"`
		By   carriage `json:",omitempty"`
	}
	stored := []charge{{Rate: new(0)}, {By: 1}, {Rate: new(3)}}
	{
		type charge struct { // of the same name, as in the next release
			Fee      int
			Rate, By Dropped `json:",omitzero"`
		}
		if fateOfKind[charge](t, stored...) != fits {
			t.Error("within a union, a field that the stamp lists cannot be dropped")
		}
	}
	both := twoKinds[withRate, withRate]{[2]any{withRate{9, 3}, withRate{9, 4}}}
	wantFate(t, fits, both, new(twoKinds[droppedRate, droppedRate]))
	wantFate(t, added, both, new(twoKinds[droppedRate, withoutRate]))
}
