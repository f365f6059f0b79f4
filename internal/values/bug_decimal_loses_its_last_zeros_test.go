//go:build openbugs

package values

import (
	"fmt"
	"reflect"
	"testing"

	"github.com/keelhaul/keelhaul/test/must"
)

// trimmedDecimal writes no zeros at its end, as common libraries' decimals do.
type trimmedDecimal struct{ digits, exponent int }

func (d trimmedDecimal) trimmed() trimmedDecimal {
	for d.digits != 0 && d.digits%10 == 0 {
		d = trimmedDecimal{d.digits / 10, d.exponent + 1}
	}
	return d
}

func (d trimmedDecimal) Equal(other trimmedDecimal) bool { return d.trimmed() == other.trimmed() }

func (d trimmedDecimal) MarshalText() ([]byte, error) {
	return fmt.Appendf(nil, "%de%d", d.trimmed().digits, d.trimmed().exponent), nil
}

func (d *trimmedDecimal) UnmarshalText(text []byte) error {
	_, err := fmt.Sscanf(string(text), "%de%d", &d.digits, &d.exponent)
	return err
}

func TestBugDecimalLosesItsLastZeros(t *testing.T) {
	type price = of[trimmedDecimal]
	codec, saved, back := must.Get(For(reflect.TypeFor[price]())), price{trimmedDecimal{150, -2}}, new(price)
	must.Do(t, codec.Decode(must.Get(codec.Encode(nil, &saved)), 0, back))
	if *back != saved {
		t.Errorf("1.50 comes back as %v", *back)
	}
}
