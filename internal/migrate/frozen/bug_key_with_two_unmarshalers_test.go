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
