package frozen

import (
	"bytes"
	"encoding/gob"
	"testing"
)

type (
	declaredBox struct {
		Scans   int
		Customs of[of[int]]
		rates   map[string]int
	}
	undeclaredBox struct {
		Scans int
		Gone  Dropped `json:"Customs,omitzero"`
	}
	plainDeclaredBox   declaredBox
	plainUndeclaredBox undeclaredBox
)

func boxAsGob(v any) ([]byte, error) {
	var form bytes.Buffer
	err := gob.NewEncoder(&form).Encode(v)
	return form.Bytes(), err
}

func (b *declaredBox) MarshalBinary() ([]byte, error)   { return boxAsGob((*plainDeclaredBox)(b)) }
func (b *undeclaredBox) MarshalBinary() ([]byte, error) { return boxAsGob((*plainUndeclaredBox)(b)) }

func (b *declaredBox) UnmarshalBinary(form []byte) error {
	b.rates = listPrices
	return gob.NewDecoder(bytes.NewReader(form)).Decode((*plainDeclaredBox)(b))
}

func (b *undeclaredBox) UnmarshalBinary(form []byte) error {
	return gob.NewDecoder(bytes.NewReader(form)).Decode((*plainUndeclaredBox)(b))
}

func TestBugDroppedZeroStructBesideATableWaits(t *testing.T) {
	wantFate(t, fits, declaredBox{Scans: 1, rates: listPrices}, new(undeclaredBox))
}
