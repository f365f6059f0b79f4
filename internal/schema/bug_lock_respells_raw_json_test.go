//go:build openbugs

package schema

import (
	"encoding/json"
	"testing"
)

func TestBugLockRespellsRawJSON(t *testing.T) {
	const signed = `{"to": "a & b"}`
	var back of[*lockedLines[json.RawMessage]]
	data, err := EncodeStamped(of[*lockedLines[json.RawMessage]]{&lockedLines[json.RawMessage]{Lines: []json.RawMessage{[]byte(signed)}}})
	if err == nil && Decode(data, &back) == nil && string(back.V.Lines[0]) != signed {
		t.Errorf("behind a lock, raw JSON comes back as %s", back.V.Lines[0])
	}
}
