package frozen

import (
	"bytes"
	"testing"
)

// terms writes both its fields. How it reads Days depends on the release.
type terms struct{ Owed, Days uint32 }

var termsRelease struct {
	days   func(stored uint32) uint32
	sealed bool // each form has a new key
	key    uint32
}

func (s *terms) MarshalBinary() ([]byte, error) {
	if termsRelease.sealed {
		termsRelease.key++
	}
	key := termsRelease.key
	return putWords(key, s.Owed^key, s.Days^key)
}

func (s *terms) UnmarshalBinary(data []byte) error {
	key := word(data, 0)
	*s = terms{word(data, 1) ^ key, termsRelease.days(word(data, 2) ^ key)}
	return nil
}

// A stored field can look derived: to a reader that has stopped reading it, and to a writer
// that takes unknown values for the default. To excuse it would turn 30 days into 14.
func TestStoredFieldThatLooksDerivedIsNotExcused(t *testing.T) {
	release, first := &termsRelease, termsRelease
	defer func() { *release = first }()
	reads := func(stored uint32) uint32 { return stored }
	always := func(days uint32) func(uint32) uint32 { return func(uint32) uint32 { return days } }
	lenient := func(usual uint32) func(uint32) uint32 {
		return func(stored uint32) uint32 {
			if stored == 90 {
				return stored
			}
			return usual
		}
	}
	store := func(days func(uint32) uint32) []byte {
		release.days, release.key = days, 0
		data, err := EncodeState(&terms{900, 30})
		wantError(t, "store", err, "")
		return data
	}
	for _, release.sealed = range []bool{false, true} {
		kept, usual := store(reads), store(lenient(30))

		if derived := store(always(30)); !bytes.Equal(kept, derived) {
			t.Errorf("a reader could tell a stored field from a derived one: %x and %x", kept, derived)
		}
		release.days = always(14)
		wantError(t, "no longer read", DecodeState(kept, new(terms)), `"Days"`)
		release.days = lenient(14)
		wantError(t, "another default", DecodeState(usual, new(terms)), `"Days"`)
	}
}

// service is stored whole. It reads any text but one as the default, which depends on the release.
type service struct{ Level string }

var usualService string

func (s *service) MarshalBinary() ([]byte, error) { return []byte(s.Level), nil }

func (s *service) UnmarshalBinary(data []byte) error {
	if s.Level = string(data); s.Level != "express" {
		s.Level = usualService
	}
	return nil
}

// Numbers can be tried until one is read back, but texts cannot. To both writer and reader this looks like a field that is brought up to date.
func TestStoredTextThatLooksDerivedIsNotExcused(t *testing.T) {
	usualService = "standard"
	data, err := EncodeState(&service{"standard"})
	wantError(t, "store", err, "")
	usualService = "economy"
	wantError(t, "another default", DecodeState(data, new(service)), `"Level"`)
}
