//go:build openbugs

package schema

import (
	"encoding/json"
	"testing"
)

// A euroPrice does not store its currency. In the next release it does, and earlier ones were in euros.
type (
	euroPrice struct {
		cents    int
		currency string
	}
	anyPrice     euroPrice
	anyPriceWire struct {
		Cents    int
		Currency string
	}
)

func (p euroPrice) MarshalJSON() ([]byte, error) { return json.Marshal(struct{ Cents int }{p.cents}) }
func (p anyPrice) MarshalJSON() ([]byte, error) {
	return json.Marshal(anyPriceWire{p.cents, p.currency})
}

func (p *euroPrice) UnmarshalJSON(data []byte) error {
	var w struct{ Cents int }
	err := json.Unmarshal(data, &w)
	*p = euroPrice{w.Cents, "EUR"}
	return err
}

func (p *anyPrice) UnmarshalJSON(data []byte) error {
	w := anyPriceWire{Currency: "EUR"}
	err := json.Unmarshal(data, &w)
	*p = anyPrice{w.Cents, w.Currency}
	return err
}

func TestBugSoundChangesAreNewlyRefused(t *testing.T) {
	if _, err := fate(t, euroPrice{900, "EUR"}, new(anyPrice)); err != nil {
		t.Errorf("a sound change is refused: %v", err)
	}
}
