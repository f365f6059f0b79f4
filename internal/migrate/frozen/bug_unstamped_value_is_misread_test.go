//go:build openbugs

package frozen

import (
	"encoding/json"
	"testing"
)

// Without a stamp, a nil that was left out has the very bytes of a field that is yet to be added.
func TestBugUnstampedValueIsMisread(t *testing.T) {
	before, _ := Encode(omitting[*int]{})
	stamped, _ := EncodeStamped(omitting[*int]{})
	for when, data := range map[string][]byte{"before version 7": before, "in a turn with no room": WithoutShape(stamped)} {
		if Decode(data, new(of[int])) == nil {
			t.Errorf("a nil that was saved %s is read as zero", when)
		}
	}
	var doc json.RawMessage
	if data, _ := Encode(json.RawMessage(`"&"`)); Decode(data, &doc) == nil && string(doc) != `"&"` {
		t.Errorf("raw JSON that was saved before version 7 comes back as %s", doc)
	}
}
