//go:build openbugs

package schema

import (
	"encoding/json"
	"strings"
	"testing"
)

// pricedOffer takes its price as a text such as "1.5 EUR".
type pricedOffer struct {
	Price    *rate
	Currency string
}

func (o *pricedOffer) UnmarshalJSON(data []byte) error {
	var given struct{ Price string }
	if err := json.Unmarshal(data, &given); err != nil {
		return err
	}
	amount, currency, _ := strings.Cut(given.Price, " ")
	o.Price, o.Currency = new(rate), currency
	return o.Price.f.UnmarshalText([]byte(amount))
}

func TestBugVastNumberInsideAText(t *testing.T) {
	defer func() {
		if cause := recover(); cause != nil {
			t.Error(cause)
		}
	}()
	_ = DecodeRequest([]byte(`{"Price":"1e-9999999 EUR"}`), new(pricedOffer)) // it may be refused
}
