package frozen

import (
	"cmp"
	"errors"
	"math/big"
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
