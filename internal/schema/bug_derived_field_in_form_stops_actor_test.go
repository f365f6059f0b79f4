//go:build openbugs

package schema

import (
	"bytes"
	"encoding/gob"
	"encoding/json"
	"testing"
)

// sealedDues is written under a new key each time, as an encrypted form is.
type sealedDues struct {
	Owed uint32
	Days int
}

var sealedDuesKey uint32

func (s *sealedDues) MarshalBinary() ([]byte, error) {
	sealedDuesKey++
	return putWords(sealedDuesKey, s.Owed^sealedDuesKey)
}

func (s *sealedDues) UnmarshalBinary(data []byte) error {
	*s = sealedDues{word(data, 0) ^ word(data, 1), booksDays}
	return nil
}

// refreshedDues writes all its fields, and brings one up to date as it reads.
type (
	refreshedDues plainDues
	plainDues     struct{ Owed, Days int }
)

func (r *refreshedDues) MarshalBinary() ([]byte, error) {
	var form bytes.Buffer
	err := gob.NewEncoder(&form).Encode((*plainDues)(r))
	return form.Bytes(), err
}

func (r *refreshedDues) UnmarshalBinary(data []byte) error {
	err := gob.NewDecoder(bytes.NewReader(data)).Decode((*plainDues)(r))
	r.Days = booksDays
	return err
}

// flaggedDues writes a member for its readers only on some days.
type flaggedDues plainDues

func (f flaggedDues) MarshalJSON() ([]byte, error) {
	return json.Marshal(struct {
		plainDues
		Late bool `json:"late,omitempty"`
	}{plainDues(f), booksDays == f.Days})
}

func (f *flaggedDues) UnmarshalJSON(data []byte) error { return json.Unmarshal(data, (*plainDues)(f)) }

func TestBugDerivedFieldInFormStopsActor(t *testing.T) {
	readADayLater(t, &sealedDues{900, booksDays})
	readADayLater(t, &refreshedDues{900, booksDays})
	readADayLater(t, &flaggedDues{900, booksDays})
}
