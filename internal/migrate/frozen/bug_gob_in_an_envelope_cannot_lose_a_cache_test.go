package frozen

import (
	"cmp"
	"testing"

	"github.com/keelhaul/keelhaul/internal/migrate/frozen/testdata/money"
)

// enveloped is a gob whose only field has the bytes of another.
type enveloped[T any] gobbed[T]

func (e *enveloped[T]) MarshalBinary() ([]byte, error) {
	body, err := (*gobbed[T])(e).MarshalBinary()
	form, failed := (&gobbed[of[[]byte]]{of[[]byte]{body}}).MarshalBinary()
	return form, cmp.Or(err, failed)
}

func (e *enveloped[T]) UnmarshalBinary(form []byte) error {
	var outer gobbed[of[[]byte]]
	return cmp.Or(outer.UnmarshalBinary(form), (*gobbed[T])(e).UnmarshalBinary(outer.V.V))
}

func TestBugGobInAnEnvelopeCannotLoseACache(t *testing.T) {
	later := new(enveloped[ownedBy[money.Net, string]])
	wantFate(t, fits, enveloped[of[money.Cached]]{of[money.Cached]{money.NewCached(900)}}, later)
	wantFate(t, added, enveloped[of[money.Gross]]{of[money.Gross]{money.NewGross(900, 180)}}, later)
}
