package clientjson

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"
)

type (
	bookingMode int // its 0 is "booked"

	modeAndNote struct {
		Mode bookingMode `json:"mode,omitempty"`
		Note string      `json:"note,omitempty"`
	}
	// bookingEdit notes whether its mode was given.
	bookingEdit struct {
		Mode    bookingMode `json:"mode,omitempty"`
		hasMode bool        `store:"-"`
	}
)

var bookingModes = []string{"booked", "held"}

func (b bookingMode) MarshalText() ([]byte, error) { return []byte(bookingModes[b]), nil }

func (b *bookingMode) UnmarshalText(text []byte) error {
	if *b = bookingMode(slices.Index(bookingModes, string(text))); *b < 0 {
		return fmt.Errorf("no mode %s", text)
	}
	return nil
}

func (e *bookingEdit) UnmarshalJSON(data []byte) error {
	var given struct{ Mode *bookingMode }
	err := json.Unmarshal(data, &given)
	if e.hasMode = given.Mode != nil; e.hasMode {
		e.Mode = *given.Mode
	}
	return err
}

// A node tells an absent member from a given one: by a pointer, by an unmarshaler, and in choosing between a Convert's forms.
func TestBodyLeavesOutAnOmittedEnum(t *testing.T) {
	type (
		omitted[T any] struct {
			V T `json:"v,omitzero"`
		}
		options struct {
			Mode      bookingMode `json:"mode"`
			Untracked bool        `json:"untracked"`
		}
	)
	for _, c := range []struct {
		value any
		want  string
	}{
		{modeAndNote{Note: "fragile"}, `{"note":"fragile"}`},
		{modeAndNote{Mode: 1}, `{"mode":"held"}`},
		{[]modeAndNote{{}}, `[{}]`},
		{bookingEdit{}, `{}`},
		{omitted[options]{}, `{}`},
		{omitted[modeAndNote]{}, `{}`},
		{omitted[[2]bookingMode]{}, `{}`},
		{options{}, `{"mode":"booked","untracked":false}`},
	} {
		if body, err := EncodeRequest(c.value); err != nil || string(body) != c.want {
			t.Errorf("a %T is sent as %s, %v; want %s", c.value, body, err, c.want)
		}
	}
}
