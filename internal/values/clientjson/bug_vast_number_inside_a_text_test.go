package clientjson

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"reflect"
	"strconv"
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

// scaled is a library's decimal, which panics where that would write out gigabytes.
type scaled struct {
	digits   int64
	exponent int32
}

func (s *scaled) UnmarshalText(text []byte) error {
	amount, _, _ := strings.Cut(string(text), " ")
	d, _ := decimalOf(amount)
	s.digits, _ = strconv.ParseInt(d.digits, 10, 64)
	s.exponent = int32(d.exponent)
	return nil
}

func (s scaled) MarshalText() ([]byte, error) {
	if max(s.exponent, -s.exponent) > 1e6 {
		panic("a vast number is being written out")
	}
	return fmt.Appendf(nil, "%de%d", s.digits, s.exponent), nil
}

// scaledOffer takes only its own reference.
type scaledOffer struct {
	Prices map[scaled]scaled
	Ref    string
}

func (o *scaledOffer) UnmarshalJSON(data []byte) error {
	type plain scaledOffer
	if err := json.Unmarshal(data, (*plain)(o)); err != nil || o.Ref == "" || o.Ref == "12e45678" {
		return err
	}
	return errors.New("bad checksum")
}

func TestBugVastNumberInsideAText(t *testing.T) {
	for _, price := range []string{"1e-9999999 EUR", `1\u0065-99999\u00399 EUR`, "0x1ap99999999 EUR"} {
		wantError(t, price, DecodeRequest([]byte(`{"Price":"`+price+`"}`), new(pricedOffer)), "cannot be checked")
	}
	for body, want := range map[string]string{
		`{"Prices":{"1":"1.25e-9999999 EUR"}}`:           "cannot be checked",
		`{"Prices":{"1e9999999":"1"}}`:                   "cannot be checked",
		`{"Prices":{"1":"1e9999999"},"Ref":"12e45678"}`:  "cannot be checked",
		`{"Prices":{"1e0":"1.25 EUR"},"Ref":"12e45678"}`: "",
		`{"Ref":"12e45678","Price":"1.25 EUR"}`:          "Price",
	} {
		wantError(t, body, DecodeRequest([]byte(body), new(scaledOffer)), want)
	}
}

func TestManyVastExponentsAreSeenBeforeTheyAreRead(t *testing.T) {
	if !HasBigNumbers(reflect.TypeFor[of[[]*big.Rat]]()) || HasBigNumbers(reflect.TypeFor[scaledOffer]()) {
		t.Error("a big.Rat is not told from other types")
	}
	if !HasVastExponents([]byte(repeated(`"1e999999"`))) || HasVastExponents([]byte(`{"Rate":"1.5e300","Ref":"12e456789012e345678"}`)) {
		t.Error("a thousand vast numbers are not told from a hash")
	}
}
