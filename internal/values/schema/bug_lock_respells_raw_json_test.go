//go:build openbugs

package schema

import (
	"encoding/json"
	"sync"
	"testing"
)

// A lockedLines has methods that leave the names as they are.
type lockedLines[T any] struct {
	mu    sync.Mutex
	Lines []T
}

func (l *lockedLines[T]) MarshalJSON() ([]byte, error) {
	type plain lockedLines[T]
	l.mu.Lock()
	defer l.mu.Unlock()
	return json.Marshal((*plain)(l))
}

func (l *lockedLines[T]) UnmarshalJSON(data []byte) error {
	type plain lockedLines[T]
	return json.Unmarshal(data, (*plain)(l))
}

func TestBugLockRespellsRawJSON(t *testing.T) {
	const signed = `{"to": "a & b"}`
	var back of[*lockedLines[json.RawMessage]]
	data, err := EncodeStamped(of[*lockedLines[json.RawMessage]]{&lockedLines[json.RawMessage]{Lines: []json.RawMessage{[]byte(signed)}}})
	if err == nil && Decode(data, &back) == nil && string(back.V.Lines[0]) != signed {
		t.Errorf("behind a lock, raw JSON comes back as %s", back.V.Lines[0])
	}
}
