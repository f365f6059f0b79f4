package clientjson

import (
	"encoding/json"
	"errors"
	"strings"
	"testing"
)

// leg takes only its own flight, and so refuses any copy with a smaller number.
type leg struct {
	Flight string
	Stops  []struct{ Port string }
}

var legReads int

func (l *leg) UnmarshalJSON(data []byte) error {
	legReads++
	type fields leg
	if err := json.Unmarshal(data, (*fields)(l)); err != nil || l.Flight == "6E2134" {
		return err
	}
	return errors.New("no such flight")
}

func TestBugFlightNumberIsAVastNumber(t *testing.T) {
	wantError(t, "sound", DecodeRequest([]byte(`{"Flight":"6E2134","Stops":[{"Port":"x"}]}`), new(leg)), "")
	wantError(t, "misspelt", DecodeRequest([]byte(`{"Flight":"6E2134","Stop":"x"}`), new(leg)), "Stop")

	// None is read as a number, so there may be any number of them.
	const parts = 5000
	legReads = 0
	body := "[" + strings.Repeat(`{"Flight":"6E2134"},`, parts) + "null]"
	wantError(t, "many", DecodeRequest([]byte(body), new([]*leg)), "")
	if legReads > 4*parts {
		t.Errorf("%d parts were read %d times", parts, legReads)
	}
	wantError(t, "the next body", DecodeRequest([]byte(`{"Flight":"6E2134"}`), new(leg)), "")
}
