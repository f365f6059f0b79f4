package frozen

import (
	"encoding/json"
	"testing"
)

// A release has retyped raw JSON as bytes, saved an empty one, and been rolled back. Raw JSON would read it as two quotes.
func TestBugEmptyBytesAreReadAsRawJSON(t *testing.T) {
	data, err := EncodeStamped(of[[]byte]{[]byte{}})
	wantError(t, "saving", err, "")
	wantError(t, "as raw JSON", Decode(data, new(of[json.RawMessage])), "would misread")
	wantError(t, "as text", Decode(data, new(of[string])), "")
}
