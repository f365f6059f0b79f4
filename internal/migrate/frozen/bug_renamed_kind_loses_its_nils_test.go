package frozen

import (
	"reflect"
	"testing"
)

// savedKinds returns what a turn stores of some kinds, in place of an old value.
func savedKinds(t *testing.T, old []byte, kinds ...any) []byte {
	t.Helper()
	var entries of[[]ledgerEntry]
	for _, kind := range kinds {
		entries.V = append(entries.V, ledgerEntry{kind})
	}
	data, err := EncodeStamped(entries)
	wantError(t, "saving", err, "")
	return Replacing(old, WithKinds(data, entries), reflect.TypeOf(entries))
}

// One release renames the kind, and a later one takes the pointer off its field.
func TestBugRenamedKindLosesItsNils(t *testing.T) {
	type charge struct {
		Rate *int `json:",omitempty"`
	}
	type levy charge
	readsEventsAs[charge]()
	data := savedKinds(t, nil, charge{})
	readsEventsAs[levy]()
	data = savedKinds(t, data, levy{})
	wantError(t, "its writer", Decode(data, new(of[[]ledgerEntry])), "")
	{
		type levy struct {
			Rate int `json:",omitempty"`
		}
		readsEventsAs[levy]()
	}
	if got, err := fateOf(data, new(of[[]ledgerEntry])); got != added {
		t.Errorf("the nil of a renamed kind fares as %d: %v", got, err)
	}
}
