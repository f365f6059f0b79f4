package frozen

import (
	"maps"
	"testing"
)

type tariffRate struct{ Cents int }

var (
	listTariff   = map[string]tariffRate{"customs": {900}, "storage": {300}}
	tariffWrites int
)

// A listedTariff records the list prices in a gob, and does not read them back. In the next release it may have its own.
type (
	listedTariff struct{ rates map[string]tariffRate }
	ownTariff    listedTariff
	tariffForm   struct {
		Rates map[string]tariffRate
		Nonce [1]byte
	}
)

func (a *listedTariff) UnmarshalBinary([]byte) error { a.rates = listTariff; return nil }
func (a *listedTariff) MarshalBinary() ([]byte, error) {
	tariffWrites++
	return (&gobbed[tariffForm]{tariffForm{a.rates, [1]byte{byte(tariffWrites % 128)}}}).MarshalBinary()
}

func (a *ownTariff) MarshalBinary() ([]byte, error) { return (*listedTariff)(a).MarshalBinary() }
func (a *ownTariff) UnmarshalBinary(form []byte) error {
	var read gobbed[tariffForm]
	err := read.UnmarshalBinary(form)
	a.rates = read.V.Rates
	return err
}

func TestBugSharedDefaultPassesForAMapOfItsSize(t *testing.T) {
	for _, rates := range []map[string]tariffRate{
		{"customs": {250}, "storage": {300}},
		{"customs": {300}, "storage": {900}},
		{"customs": {900}, "storage": {0}},
		{"customs": {900}},
	} {
		wantFate(t, added, ownTariff{rates}, new(listedTariff))
	}
	wantFate(t, fits, ownTariff{maps.Clone(listTariff)}, new(listedTariff))
	wantFate(t, fits, listedTariff{maps.Clone(listTariff)}, new(listedTariff))
}
