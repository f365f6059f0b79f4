package frozen

import (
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
