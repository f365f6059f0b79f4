package frozen

import (
	"encoding/json"
	"testing"
)

// A countingTuple tells its two forms apart by their lengths.
type countingTuple struct{ Cents, Toll, Tax int }

func (f countingTuple) MarshalJSON() ([]byte, error) { return json.Marshal(fieldsToList(&f)) }

func (f *countingTuple) UnmarshalJSON(data []byte) error {
	var elements []int
	if err := json.Unmarshal(data, &elements); err == nil && len(elements) == 2 {
		return readList(data, []any{&f.Cents, &f.Tax})
	}
	return readList(data, fieldsToList(f))
}

func TestBugTupleThatEndsInZeroIsRefused(t *testing.T) {
	everywhere[of[countingTuple]](t, fits, of[feeTuple]{feeTuple{900, 0}})
	everywhere[of[insertedTuple]](t, fits, of[feeTuple]{feeTuple{900, 0}})
	everywhere[of[prependedTuple]](t, lost, of[feeTuple]{feeTuple{900, 0}})
	// One tuple that is read rightly vouches for no other.
	wantFate(t, lost, of[[]feeTuple]{[]feeTuple{{900, 0}, {900, 180}}}, new(of[[]insertedTuple]))
}
