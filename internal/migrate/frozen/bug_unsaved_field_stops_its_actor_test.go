package frozen

import (
	"encoding/json"
	"math/big"
	"net/netip"
	"testing"
)

// caching has an unmarshaler, and no marshaler that could store its cache.
type caching[T any] struct {
	Cents int
	Total T `json:"-"`
}

func (c *caching[T]) UnmarshalJSON(data []byte) error {
	var stored struct{ Cents int }
	err := json.Unmarshal(data, &stored)
	c.Cents = stored.Cents
	return err
}

func TestBugUnsavedFieldStopsItsActor(t *testing.T) {
	wantFate(t, fits, caching[*int]{Cents: 9}, new(caching[int]))
}

func TestOptionalIsToldFromPlainZero(t *testing.T) {
	everywhere[zeroless[maybe]](t, fits, omitting[*int]{})
	everywhere[omitting[string]](t, fits, zeroless[netip.Addr]{})
	wantFate(t, fits, zeroless[big.Int]{}, new(omitting[int]))
	everywhere[zeroless[netip.Addr]](t, added, omitting[*netip.Addr]{})
	everywhere[omitting[int]](t, added, zeroless[maybe]{})
}
