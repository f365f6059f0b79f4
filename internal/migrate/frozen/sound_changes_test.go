package frozen

import (
	"cmp"
	"encoding/json"
	"errors"
	"math/big"
	"net/netip"
	"testing"
)

// amount is a decimal with Cmp and no Equal, whose zero has no digits yet.
type amount struct {
	digits   *big.Int
	currency string // which it forgets
}

func (a amount) number() *big.Int             { return cmp.Or(a.digits, new(big.Int)) }
func (a amount) Cmp(other amount) int         { return a.number().Cmp(other.number()) }
func (a amount) MarshalText() ([]byte, error) { return a.number().MarshalText() }

func (a *amount) UnmarshalText(text []byte) error {
	a.digits = new(big.Int)
	return a.digits.UnmarshalText(text)
}

// cappedBid sorts by its price, and writes no limit as 0.
type cappedBid struct {
	price int
	limit *big.Int
}

func (b cappedBid) Cmp(other cappedBid) int      { return cmp.Compare(b.price, other.price) }
func (b cappedBid) MarshalText() ([]byte, error) { return amount{digits: b.limit}.MarshalText() }

func (b *cappedBid) UnmarshalText(text []byte) error {
	b.limit = new(big.Int)
	return b.limit.UnmarshalText(text)
}

func TestBugZeroOfADecimalIsRefused(t *testing.T) {
	for _, encode := range []func(any) ([]byte, error){Encode, EncodeStamped} {
		_, err := encode([]amount{{}, {digits: big.NewInt(5)}})
		wantError(t, "nothing is lost", err, "")
		_, err = encode(amount{currency: "NOK"})
		wantError(t, "the currency is", err, "amount.currency would not be read back")
		_, err = encode(cappedBid{})
		wantError(t, "and so is a nil that Cmp does not look at", err, "cappedBid.limit would not be read back")
	}
}

func TestBugNewFloatIsRefused(t *testing.T) {
	floats := []*big.Float{big.NewFloat(0), big.NewFloat(1.5), big.NewFloat(-1.5), new(big.Float).SetInt64(3), big.NewFloat(3), new(big.Float)}
	for bits := range uint(jsonPrecision) {
		floats = append(floats, big.NewFloat(2).SetPrec(bits+1))
	}
	_, err := Encode(floats)
	wantError(t, "without a stamp", err, "")
	var back []*big.Float
	data, err := EncodeStamped(floats)
	if err := errors.Join(err, Decode(data, &back)); err != nil {
		t.Fatal(err)
	}
	for i, was := range floats {
		if is := back[i]; is.Cmp(was) != 0 || is.Prec() != was.Prec() {
			t.Errorf("%v of %d bits comes back as %v of %d", was, was.Prec(), is, is.Prec())
		}
	}
	_, err = EncodeStamped(big.NewFloat(0.1))
	wantError(t, "a number that JSON changes", err, "precision")
}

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
