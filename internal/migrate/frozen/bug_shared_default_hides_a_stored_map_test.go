package frozen

import "testing"

var listPrices = map[string]int{"customs": 900}

// A listedAccount pays the list prices. In the next release an account may have its own.
type (
	listedAccount     struct{ rates map[string]int }
	negotiatedAccount listedAccount
)

func (a *listedAccount) MarshalBinary() ([]byte, error) { return []byte{1}, nil }
func (a *listedAccount) UnmarshalBinary([]byte) error   { a.rates = listPrices; return nil }

func (a *negotiatedAccount) MarshalBinary() ([]byte, error) {
	return []byte{1, byte(a.rates["customs"])}, nil
}

func (a *negotiatedAccount) UnmarshalBinary(form []byte) error {
	a.rates = map[string]int{"customs": int(form[1])}
	return nil
}

func TestBugSharedDefaultHidesAStoredMap(t *testing.T) {
	wantFate(t, added, negotiatedAccount{map[string]int{"customs": 250}}, new(listedAccount))
	wantFate(t, fits, listedAccount{map[string]int{"customs": 900}}, new(listedAccount)) // a handler's copy has a digest too
}
