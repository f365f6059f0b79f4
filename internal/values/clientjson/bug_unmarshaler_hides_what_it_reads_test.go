//go:build openbugs

package clientjson

import (
	"encoding/json"
	"testing"
)

// mappedBooking is a booking that decodes all of its members, whether or not it looks at them.
type mappedBooking booking

func (b *mappedBooking) UnmarshalJSON(data []byte) error {
	var given map[string]any
	err := json.Unmarshal(data, &given)
	if b.Speed = "standard"; given["Speed"] == 2.0 {
		b.Speed = "express"
	}
	return err
}

// Probes cannot always tell a member that is not read from one that is read as the default.
func TestBugUnmarshalerHidesWhatItReads(t *testing.T) {
	if err := DecodeRequest([]byte(`{"Speed":"normal"}`), new(mappedBooking)); err != nil {
		t.Errorf("another name for the default is refused: %v", err)
	}
}
