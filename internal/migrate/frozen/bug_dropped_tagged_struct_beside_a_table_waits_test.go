//go:build openbugs

package frozen

import (
	"bytes"
	"encoding/gob"
	"testing"
)

// A retaggedBox drops the field of a taggedBox by its name in JSON, which the gob does not have.
type (
	retaggedBox struct {
		Scans int
		Gone  Dropped `json:"customs,omitzero"`
	}
	taggedBox struct {
		Scans   int
		Customs of[of[int]] `json:"customs"`
		rates   map[string]int
	}
	plainRetaggedBox retaggedBox
	plainTaggedBox   taggedBox
)

func (b *taggedBox) MarshalBinary() ([]byte, error)   { return boxAsGob((*plainTaggedBox)(b)) }
func (b *retaggedBox) MarshalBinary() ([]byte, error) { return boxAsGob((*plainRetaggedBox)(b)) }

func (b *taggedBox) UnmarshalBinary(form []byte) error {
	b.rates = listPrices
	return gob.NewDecoder(bytes.NewReader(form)).Decode((*plainTaggedBox)(b))
}

func (b *retaggedBox) UnmarshalBinary(form []byte) error {
	return gob.NewDecoder(bytes.NewReader(form)).Decode((*plainRetaggedBox)(b))
}

func TestBugDroppedTaggedStructBesideATableWaits(t *testing.T) {
	if got, err := fate(t, taggedBox{Scans: 1, rates: listPrices}, new(retaggedBox)); got != fits {
		t.Errorf("a sound change is refused: %v", err)
	}
}
