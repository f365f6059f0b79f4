package frozen

import (
	"bytes"
	"encoding/json"
	"fmt"
	"testing"
)

// salted stands for a type that encrypts itself: its text is never the same twice, and shows no members.
type salted[T any] struct{ Secret T }

func (s salted[T]) MarshalText() ([]byte, error) {
	data, err := json.Marshal(s.Secret)
	return fmt.Appendf(nil, "%d:%s", seals.Add(1), data), err
}

func (s *salted[T]) UnmarshalText(text []byte) error {
	_, data, _ := bytes.Cut(text, []byte(":"))
	return json.Unmarshal(data, &s.Secret)
}

func TestBugEncryptedPartHidesNewField(t *testing.T) {
	everywhere[of[salted[dueLine]]](t, added, of[salted[paidLine]]{salted[paidLine]{paidLine{"a", 9, 5}}})
	everywhere[of[salted[unpaidLine]]](t, fits, of[salted[paidLine]]{salted[paidLine]{paidLine{"a", 9, 5}}})
	everywhere[of[salted[paidLine]]](t, fits, of[salted[dueLine]]{salted[dueLine]{dueLine{"a", 9}}})

	type grown struct {
		V    salted[int]
		Paid int `json:",omitzero"`
	}
	everywhere[of[salted[int]]](t, fits, grown{})
	type paidLater struct {
		dueLine
		Paid int `json:",omitzero"`
	}
	wantFate(t, fits, ticking[paidLater]{make([]paidLater, 2)}, new(ticking[dueLine]))
}
