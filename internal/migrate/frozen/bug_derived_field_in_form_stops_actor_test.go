//go:build openbugs

package frozen

import (
	"bytes"
	"encoding/gob"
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
type refreshedDues plainDues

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

func TestBugDerivedFieldInFormStopsActor(t *testing.T) {
	readADayLater(t, &sealedDues{900, booksDays})
	readADayLater(t, &refreshedDues{900, booksDays})

	warning = func() any { return overdue{} }
	data, err := EncodeState(&warned[error]{Warning: overdue{}})
	wantError(t, "saving", err, "")
	warning = func() any { return nil }
	if err := DecodeState(data, new(warned[error])); err != nil {
		t.Errorf("a day later a state whose interface held a zero cannot be read: %v", err)
	}
}
