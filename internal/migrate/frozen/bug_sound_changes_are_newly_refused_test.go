package frozen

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

func (p *anyPrice) UnmarshalJSON(data []byte) error { return p.read(data, "EUR") }

func (p *anyPrice) read(data []byte, currency string) error {
	w := anyPriceWire{Currency: currency}
	err := json.Unmarshal(data, &w)
	*p = anyPrice{w.Cents, w.Currency}
	return err
}

func TestNewDefaultIsNotTakenForWhatAFieldHeld(t *testing.T) {
	wantFate(t, added, euroPrice{900, "EUR"}, new(dollarPrice))
	wantFate(t, added, []sparingPrice{{900, "EUR"}, {5, "USD"}}, new([]dollarPrice))
	wantFate(t, added, []blankPrice{{900, "EUR"}, {5, ""}}, new([]anyPrice))
}

// No reader can serve the first of these and refuse the second.
func TestStampsDoNotTellADefaultFromAZero(t *testing.T) {
	euros, _ := EncodeStamped(euroPrice{900, "EUR"})
	blank, _ := EncodeStamped(blankPrice{900, ""})
	if len(euros) == 0 || string(euros) != string(blank) {
		t.Errorf("%q and %q differ", euros, blank)
	}
}

// A sparingPrice leaves out euros, a blankPrice leaves out a zero, and a dollarPrice has another default.
type (
	sparingPrice anyPrice
	blankPrice   anyPrice
	dollarPrice  anyPrice
)

func (p sparingPrice) MarshalJSON() ([]byte, error) {
	if p.currency == "EUR" {
		return euroPrice(p).MarshalJSON()
	}
	return anyPrice(p).MarshalJSON()
}

func (p blankPrice) MarshalJSON() ([]byte, error) {
	if p.currency == "" {
		return euroPrice(p).MarshalJSON()
	}
	return anyPrice(p).MarshalJSON()
}

func (p dollarPrice) MarshalJSON() ([]byte, error) { return anyPrice(p).MarshalJSON() }

func (p *sparingPrice) UnmarshalJSON(data []byte) error { return (*anyPrice)(p).read(data, "EUR") }
func (p *blankPrice) UnmarshalJSON(data []byte) error   { return (*anyPrice)(p).read(data, "") }
func (p *dollarPrice) UnmarshalJSON(data []byte) error  { return (*anyPrice)(p).read(data, "USD") }
