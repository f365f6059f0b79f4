package frozen

import (
	"bytes"
	"encoding/gob"
	"testing"

	"github.com/keelhaul/keelhaul/internal/migrate/frozen/testdata/money"
)

type countedLedger struct {
	Cents []int
	count int `json:"-"`
}

type plainCountedLedger countedLedger

func (l *countedLedger) MarshalBinary() ([]byte, error) {
	return (&gobbed[plainCountedLedger]{plainCountedLedger(*l)}).MarshalBinary()
}

func (l *countedLedger) UnmarshalBinary(form []byte) error {
	err := gob.NewDecoder(bytes.NewReader(form)).Decode((*plainCountedLedger)(l))
	l.count = len(l.Cents)
	return err
}

// ownedBy is a struct in a later release, with one more field.
type ownedBy[T, Owner any] struct {
	V     T
	Owner Owner
}

func TestBugGobCannotLoseACacheAndGainAnArray(t *testing.T) {
	wantFate(t, fits, countedLedger{[]int{900}, 1}, new(ownedLedger))

	cached := gobbed[of[money.Cached]]{of[money.Cached]{money.NewCached(900)}}
	wantFate(t, fits, cached, new(gobbed[ownedBy[money.Net, [16]byte]]))
	wantFate(t, fits, cached, new(gobbed[ownedBy[money.Net, of[int]]]))
}

type ownedLedger struct {
	Cents []int
	Owner [16]byte
}

type plainOwnedLedger ownedLedger

func (l *ownedLedger) MarshalBinary() ([]byte, error) {
	return (&gobbed[plainOwnedLedger]{plainOwnedLedger(*l)}).MarshalBinary()
}

func (l *ownedLedger) UnmarshalBinary(form []byte) error {
	return gob.NewDecoder(bytes.NewReader(form)).Decode((*plainOwnedLedger)(l))
}
