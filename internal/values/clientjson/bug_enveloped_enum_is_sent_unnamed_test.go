//go:build openbugs

package clientjson

import (
	"encoding/json"
	"strings"
	"testing"
)

// enveloped writes its field under a member of its own making, as a union does.
type enveloped struct{ Booking Booked }

func (e enveloped) MarshalJSON() ([]byte, error)  { return json.Marshal(of[Booked]{e.Booking}) }
func (e *enveloped) UnmarshalJSON(b []byte) error { return json.Unmarshal(b, &of[*Booked]{&e.Booking}) }

func TestBugEnvelopedEnumIsSentUnnamed(t *testing.T) {
	body, err := EncodeRequest(enveloped{})
	if err == nil && !strings.Contains(string(body), "booked") {
		t.Errorf("a node takes %s for its own 0, whatever that is", body)
	}
}
