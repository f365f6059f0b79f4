package frozen_test

// A type that has an unmarshaler and no marshaler must write again what it has read, like one that
// has both. Otherwise a retype, or an old host during an upgrade, changes a stored value without an error.

import (
	"strconv"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/migrate/frozen"
)

// lenientStage takes what it does not know for "unknown", as enums often do.
type lenientStage string

func (s *lenientStage) UnmarshalText(text []byte) error {
	if *s = lenientStage(text); *s != "at_sea" && *s != "in_port" {
		*s = "unknown"
	}
	return nil
}

func TestBugUnmarshalerOnly(t *testing.T) {
	stored, err := frozen.Encode(struct{ Stage string }{"held_by_customs"}) // by another release
	if err != nil {
		t.Fatal(err)
	}
	var state struct{ Stage lenientStage }
	if err := frozen.DecodeState(stored, &state); err != nil {
		return // the turn fails, and the stored value is left alone
	}
	if saved, err := frozen.EncodeState(&state); err == nil && string(saved) != string(stored) {
		t.Errorf("%s was stored, and a turn that does not touch the field saves %s", stored, saved)
	}
}

// lenientCode is the same as a number. Without a marshaler, a key is written as its digits.
type lenientCode int

func (c *lenientCode) UnmarshalText(text []byte) error {
	*c = map[string]lenientCode{"1": 1, "2": 2}[string(text)]
	return nil
}

type lenientByte uint8

func (b *lenientByte) UnmarshalText(text []byte) error {
	*b = map[string]lenientByte{"1": 1, "2": 2}[string(text)]
	return nil
}

func TestBugUnmarshalerOnlyAsKey(t *testing.T) {
	for stored, fits := range map[string]bool{`{"Fees":{"0":5,"1":10,"2":20}}`: true, `{"Fees":{"3":30}}`: false, `{"Fees":{"0":5,"3":30}}`: false} {
		for _, state := range []any{new(struct{ Fees map[lenientCode]int }), new(struct{ Fees map[lenientByte]int })} {
			if err := frozen.DecodeState([]byte(stored), state); (err == nil) != fits {
				t.Errorf("%s is read as %+v: %v", stored, state, err)
			}
		}
	}
}

// numberedCode reads names from text, and numbers from JSON. For a key, encoding/json prefers the latter.
type numberedCode int

func (c *numberedCode) UnmarshalText(text []byte) error {
	*c = map[string]numberedCode{"storage": 1}[string(text)]
	return nil
}

func (c *numberedCode) UnmarshalJSON(data []byte) error {
	number, err := strconv.Atoi(strings.Trim(string(data), `"`))
	*c = numberedCode(number % 10)
	return err
}

func TestAnIntegerKeyIsJudgedByTheUnmarshalerThatReadsIt(t *testing.T) {
	for stored, fits := range map[string]bool{`{"Fees":{"0":5,"1":10,"2":20}}`: true, `{"Fees":{"13":30}}`: false} {
		var state struct{ Fees map[numberedCode]int }
		if err := frozen.DecodeState([]byte(stored), &state); (err == nil) != fits {
			t.Errorf("%s is read as %+v: %v", stored, state, err)
		}
	}
}
