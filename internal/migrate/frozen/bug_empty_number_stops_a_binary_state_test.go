//go:build openbugs

package frozen

import (
	"encoding/json"
	"testing"
)

// formInJSON is a state whose binary form is JSON.
type formInJSON[T any] struct{ Value T }

func (f formInJSON[T]) MarshalBinary() ([]byte, error)     { return json.Marshal(f.Value) }
func (f *formInJSON[T]) UnmarshalBinary(data []byte) error { return json.Unmarshal(data, &f.Value) }

func gainsAFieldAfter[T any](t *testing.T, price T) {
	type quote struct {
		Price T
		Ref   string
	}
	type laterQuote struct {
		Price T
		Ref   string
		Added *int `json:",omitzero"`
	}
	state := &formInJSON[quote]{quote{price, "r"}}
	data, err := EncodeStateStamped(state)
	if err != nil {
		t.Fatal(err)
	}
	var later formInJSON[laterQuote]
	if err := DecodeState(WithHiddenFields(data, state, 10, func() {}), &later); err != nil {
		t.Errorf("after a %T, a field added at the end is refused: %v", price, err)
	} else if !Equal(&later.Value.Price, &price) {
		t.Errorf("%#v is read as %#v", price, later.Value.Price)
	}
}

func TestBugEmptyNumberStopsABinaryState(t *testing.T) {
	gainsAFieldAfter(t, new(json.Number("")))
	gainsAFieldAfter(t, json.Number(""))
	gainsAFieldAfter(t, json.RawMessage(nil))
	gainsAFieldAfter(t, json.RawMessage(`[1, 2]`))
	gainsAFieldAfter(t, []json.Number{"1", ""})
}
