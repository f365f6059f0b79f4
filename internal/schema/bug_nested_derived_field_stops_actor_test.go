//go:build openbugs

package schema

import "testing"

// voyage has a field that it works out as it reads, in a struct that has a stored one too.
type voyage struct {
	Leg struct {
		Port uint32
		Days int
	}
}

func (v *voyage) MarshalBinary() ([]byte, error) { return putWords(v.Leg.Port) }

func (v *voyage) UnmarshalBinary(data []byte) error {
	v.Leg.Port, v.Leg.Days = word(data, 0), booksDays
	return nil
}

// One digest covers both fields, so the next day looks like a change to the binary form.
func TestBugNestedDerivedFieldStopsActor(t *testing.T) {
	var v voyage
	v.Leg.Port, v.Leg.Days = 7, booksDays
	data, err := EncodeState(&v)
	if err != nil {
		t.Fatal(err)
	}
	booksDays++
	if err := DecodeState(data, new(voyage)); err != nil {
		t.Errorf("a day later it cannot be read: %v", err)
	}
}
