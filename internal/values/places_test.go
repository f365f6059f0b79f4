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

// exactDecimal has a binary form too, which keeps them. Library tells its types apart.
type exactDecimal[Library any] struct{ trimmedDecimal }

func (d exactDecimal[L]) Equal(other exactDecimal[L]) bool { return d.trimmed() == other.trimmed() }

func (d exactDecimal[L]) MarshalBinary() ([]byte, error) {
	return fmt.Append(nil, d.digits, d.exponent), nil
}

func (d *exactDecimal[L]) UnmarshalBinary(data []byte) error {
	_, err := fmt.Sscan(string(data), &d.digits, &d.exponent)
	if reflect.TypeFor[L]().Kind() == reflect.Bool { // this library's form has changed
		d.exponent++
	}
	return err
}

func TestDecimalWithABinaryFormKeepsItsPlaces(t *testing.T) {
	type price = of[exactDecimal[int]]
	codec := must.Get(For(reflect.TypeFor[price]()))
	for _, d := range []trimmedDecimal{{150, -2}, {15, -1}, {-1000, -3}, {100, 0}, {1, 2}, {}} {
		saved, back := price{exactDecimal[int]{d}}, new(price)
		data := must.Get(codec.Encode(nil, &saved))
		if must.Do(t, codec.Decode(data, 0, back)); *back != saved {
			t.Errorf("%v comes back as %v", saved, *back)
		}
		if must.Get(codec.Digest(&saved)) != must.Get(codec.Digest(&price{exactDecimal[int]{d.trimmed()}})) {
			t.Errorf("%v has another digest than without its zeros", saved)
		}
		wantAmount(t, data, d.trimmed())
		wantAmount(t, data, exactDecimal[string]{d.trimmed()})
	}
	type faulty = of[exactDecimal[bool]]
	data := must.Get(must.Get(For(reflect.TypeFor[faulty]())).Encode(nil, &faulty{exactDecimal[bool]{trimmedDecimal{150, -2}}}))
	wantAmount(t, data, exactDecimal[bool]{trimmedDecimal{15, -1}})
}

// wantAmount reads a value as a type that must go by its text alone.
func wantAmount[D comparable](t *testing.T, data []byte, want D) {
	back := new(of[D])
	if must.Do(t, must.Get(For(reflect.TypeFor[of[D]]())).Decode(data, 0, back)); *back != (of[D]{want}) {
		t.Errorf("a %T reads %v for %v", want, *back, want)
	}
}
