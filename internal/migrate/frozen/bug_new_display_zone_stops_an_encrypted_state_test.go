//go:build openbugs

package frozen

import (
	"encoding/binary"
	"testing"
	"time"
)

// A shownInZone stores no offset, and is put in readZone as it is read.
type shownInZone struct{ Due time.Time }

func (s *shownInZone) MarshalBinary() ([]byte, error) {
	return binary.BigEndian.AppendUint64(nil, uint64(s.Due.Unix())), nil
}

func (s *shownInZone) UnmarshalBinary(form []byte) error {
	if len(form) != 8 {
		return errBadStamp
	}
	s.Due = time.Unix(int64(binary.BigEndian.Uint64(form)), 0).In(readZone)
	return nil
}

func TestBugNewDisplayZoneStopsAnEncryptedState(t *testing.T) {
	readZone = dueInTokyo.Location()
	data := savedAt10(t, enciphered[shownInZone]{shownInZone{dueInTokyo}})
	readZone = time.UTC
	if err := DecodeState(data, new(enciphered[shownInZone])); err != nil {
		t.Errorf("a sound change is refused: %v", err)
	}
}
