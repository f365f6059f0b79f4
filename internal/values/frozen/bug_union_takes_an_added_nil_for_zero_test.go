//go:build openbugs

package frozen

import (
	"reflect"
	"testing"
)

// The entry was stored before its kind had a rate, and is saved again by the release that adds an optional one.
func TestBugUnionTakesAnAddedNilForZero(t *testing.T) {
	save := func(old []byte, kind any) []byte {
		entries := of[[]ledgerEntry]{[]ledgerEntry{{kind}}}
		data, err := EncodeStamped(entries)
		wantError(t, "saving", err, "")
		return Replacing(old, WithKinds(data, entries), reflect.TypeOf(entries))
	}
	type charge struct{ Fee int }
	readsEventsAs[charge]()
	data := save(nil, charge{9})
	{
		type charge struct { // of the same name, as in the next release
			Fee  int
			Rate *int `json:",omitempty"`
		}
		readsEventsAs[charge]()
		data = save(data, charge{Fee: 9})
	}
	{
		type charge struct {
			Fee  int
			Rate int `json:",omitempty"`
		}
		readsEventsAs[charge]()
	}
	if got, _ := checkedFateOf(data, new(of[[]ledgerEntry])); got == fits {
		t.Error("within a union, the nil of an added field is read as zero")
	}
}
