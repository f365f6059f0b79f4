package frozen

import (
	"encoding/json"
	"net/netip"
	"testing"
	"time"
)

// wired copies its fields to a struct that has the tags. One of its members is named like the field, and one is not.
type wired[A, B any] struct {
	maxItems A
	limit    B
}

type wire[A, B any] struct {
	A    A      `json:"max_items,omitzero"`
	B    B      `json:"cap,omitzero"`
	Kind string `json:"kind"`
}

func (w wired[A, B]) MarshalJSON() ([]byte, error) {
	return json.Marshal(wire[A, B]{w.maxItems, w.limit, "plan"})
}

func (w *wired[A, B]) UnmarshalJSON(data []byte) error {
	var read wire[A, B]
	err := json.Unmarshal(data, &read)
	w.maxItems, w.limit = read.A, read.B
	return err
}

func TestBugMarshalerErasesExplicitZero(t *testing.T) {
	type ints = wired[int, int]
	for _, value := range []any{
		wired[*int, int]{new(0), 1}, wired[int, *int]{1, new(0)}, wired[int, maybe]{1, maybe{true, new(0)}}, // would be erased
		wired[*int, int]{nil, 1}, wired[int, *int]{1, nil}, wired[int, maybe]{1, maybe{}}, wired[int, any]{1, nil}, // would be read as 0
	} {
		wantFate(t, added, value, new(ints))
	}
	wantFate(t, added, []wired[*int, int]{{new(1), 1}, {nil, 1}}, new([]ints))
	wantFate(t, fits, wired[*int, *int]{new(1), new(2)}, new(ints))
	wantFate(t, fits, ints{}, new(wired[*int, maybe]))
	wantFate(t, fits, wired[*int, *int]{}, new(wired[maybe, *int64]))
}

func TestEmbeddedNilIsNotReadAsZero(t *testing.T) {
	type Fee fee
	everywhere[struct{ Fee }](t, added, struct{ *Fee }{})
	everywhere[struct{ Fee }](t, fits, struct{ *Fee }{&Fee{}})
	everywhere[struct {
		*Fee
		Paid int
	}](t, fits, struct{ *Fee }{})
}

func TestMarshalerHidesNoRetypedString(t *testing.T) {
	wantFate(t, lost, wired[json.RawMessage, int]{maxItems: []byte(`"HELD"`)}, new(wired[[]byte, int]))
	everywhere[of[json.RawMessage]](t, lost, of[string]{"a text"})
	everywhere[of[string]](t, lost, struct {
		V string `json:",string"`
	}{"a"})
}

func TestStructMayGainOmitzeroBehindAMarshaler(t *testing.T) {
	everywhere[zeroless[fee]](t, fits, of[fee]{})
	everywhere[zeroless[time.Time]](t, fits, of[time.Time]{})
	everywhere[zeroless[fee]](t, added, of[*fee]{&fee{}})
}

// limited has a field that is not named like its member, and writes that always.
type limited[T any] struct{ limit T }

func (l limited[T]) MarshalJSON() ([]byte, error) { return json.Marshal(of[T]{l.limit}) }

func (l *limited[T]) UnmarshalJSON(data []byte) error {
	var read of[T]
	err := json.Unmarshal(data, &read)
	l.limit = read.V
	return err
}

func TestMarshalerFillsInNoUnsetField(t *testing.T) {
	wantFate(t, added, zeroless[maybe]{}, new(limited[int]))
	wantFate(t, added, omitting[*int]{}, new(limited[int]))
	wantFate(t, fits, omitting[*int]{}, new(limited[*int]))
	wantFate(t, fits, omitting[int]{}, new(limited[int]))
	wantFate(t, lost, wired[int, zeroless[*bool]]{}, new(wired[int, struct {
		Allowed bool `json:",omitzero"`
	}]))
}

// Behind one more marshaler, the pointer within an address lies too deep to have a shape.
func TestLibrarysNilIsNoUnsetField(t *testing.T) {
	everywhere[zeroless[netip.Addr]](t, fits, zeroless[netip.Addr]{})
	everywhere[of[[]netip.Addr]](t, fits, of[[]netip.Addr]{make([]netip.Addr, 1)})
}
