package frozen_test

import (
	"encoding/json"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/migrate/frozen"
)

// loudKey is kept by UnmarshalText, and changed by UnmarshalJSON.
type loudKey string

func (k *loudKey) UnmarshalText(text []byte) error {
	*k = loudKey(text)
	return nil
}

func (k *loudKey) UnmarshalJSON(data []byte) error {
	var s string
	err := json.Unmarshal(data, &s)
	*k = loudKey(strings.ToUpper(s))
	return err
}

// digitKey is likewise, and has a marshaler.
type digitKey int

func (k digitKey) MarshalText() ([]byte, error) { return []byte(strconv.Itoa(int(k))), nil }

func (k *digitKey) UnmarshalText(text []byte) error {
	number, err := strconv.Atoi(string(text))
	*k = digitKey(number)
	return err
}

func (k *digitKey) UnmarshalJSON(data []byte) error {
	err := k.UnmarshalText(data[1 : len(data)-1])
	*k %= 10
	return err
}

func wantKeysToFit[K comparable](t *testing.T, keys map[string]bool) {
	t.Helper()
	for key, fits := range keys {
		var state struct{ Fees map[K]int }
		if err := frozen.DecodeState([]byte(`{"Fees":{"`+key+`":5}}`), &state); (err == nil) != fits {
			t.Errorf("the key %s is read as %+v: %v", key, state, err)
		}
	}
}

// encoding/json reads a key that has both unmarshalers with UnmarshalJSON, so that is the one to judge.
func TestBugKeyWithTwoUnmarshalers(t *testing.T) {
	wantKeysToFit[loudKey](t, map[string]bool{"STORAGE": true, `A\u003cB\"`: true, "": true, "storage": false})
	wantKeysToFit[digitKey](t, map[string]bool{"3": true, "13": false})
	wantKeysToFit[time.Time](t, map[string]bool{"2026-03-01T08:00:00Z": true, "2026-03-01T08:00:00.5+02:00": true, "2026-03-01T08:00:00.0Z": false})
}

// A type that has an unmarshaler and no marshaler must write again what it has read, like one that
// has both. Otherwise a retype, or an old host during an upgrade, changes a stored value without an error.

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
