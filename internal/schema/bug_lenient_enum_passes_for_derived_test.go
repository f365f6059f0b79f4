//go:build openbugs

package schema

import (
	"encoding/json"
	"testing"
)

// customs is a lenient enum, under another name in Go, whose number cannot be guessed.
type customs struct{ code int }

func (c customs) MarshalJSON() ([]byte, error) {
	if c.code == 4711 {
		return []byte(`{"regime":"bonded"}`), nil
	}
	return []byte(`{"regime":"free"}`), nil
}

func (c *customs) UnmarshalJSON(data []byte) error {
	var members map[string]any
	err := json.Unmarshal(data, &members)
	if members["regime"] == "bonded" {
		c.code = 4711
	}
	return err
}

// Nothing that is tried shows that the member is read, so it passes for one that is derived.
func TestBugLenientEnumPassesForDerived(t *testing.T) {
	if Decode([]byte(`{"regime":"transit"}`), new(customs)) == nil {
		t.Error("a name that a later release stored is read as another")
	}
}
