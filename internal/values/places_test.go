package values

import (
	"bytes"
	"fmt"
	"math/big"
	"reflect"
	"strconv"
	"testing"
	"time"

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

// comesBack saves a value and reads it.
func comesBack[V any](t *testing.T, saved V) (back V, data []byte) {
	codec, read := must.Get(For(reflect.TypeFor[of[V]]())), new(of[V])
	data = must.Get(codec.Encode(nil, &of[V]{saved}))
	must.Do(t, codec.Decode(data, 0, read))
	if again := must.Get(codec.Encode(nil, read)); !bytes.Equal(again, data) {
		t.Errorf("%v is saved as %q, and then as %q", saved, data, again)
	}
	return reflect.ValueOf(read).Elem().Field(0).Interface().(V), data
}

// otherDecimal has other Go fields.
type otherDecimal struct {
	trimmedDecimal
	Cached bool
}

func TestDecimalKeepsItsLastZeros(t *testing.T) {
	for _, d := range []trimmedDecimal{{150, -2}, {15, -1}, {-1000, -3}, {100, 0}, {1, 2}, {0, -2}, {}} {
		back, data := comesBack(t, d)
		if back != d {
			t.Errorf("%v comes back as %v", d, back)
		}
		wantAmount(t, data, otherDecimal{trimmedDecimal: d.trimmed()})
	}
	codec := must.Get(For(reflect.TypeFor[of[trimmedDecimal]]()))
	if must.Get(codec.Digest(&of[trimmedDecimal]{trimmedDecimal{150, -2}})) != must.Get(codec.Digest(&of[trimmedDecimal]{trimmedDecimal{15, -1}})) {
		t.Error("1.50 has another digest than 1.5")
	}
}

// wideDecimal has each kind of part that libraries use, and some that are no part of a number. Its text is always 1.
type wideDecimal struct {
	value    *big.Int
	fallback *trimmedDecimal
	digits   []uint8
	words    [2]uint64
	spelt    string
	padded   bool
	weight   float64

	secret string `store:"-"`
	read   *time.Time
	rates  *map[string]int
	self   *wideDecimal
}

var sharedOne = big.NewInt(1)

func (wideDecimal) Equal(wideDecimal) bool       { return true }
func (wideDecimal) MarshalText() ([]byte, error) { return []byte("1"), nil }

func (d *wideDecimal) UnmarshalText([]byte) error {
	*d = wideDecimal{value: sharedOne, digits: []uint8{1}}
	return nil
}

func TestDecimalKeepsEachPartOfItsNumberAndNothingElse(t *testing.T) {
	want := wideDecimal{
		value: new(big.Int).Lsh(sharedOne, 200), fallback: &trimmedDecimal{100, -2}, digits: []uint8{1, 0, 0},
		words: [2]uint64{0, 1 << 63}, spelt: "1.00", padded: true, weight: 0.1,
	}
	saved := want
	saved.secret, saved.read, saved.rates, saved.self = "password", new(time.Now()), &map[string]int{"eur": 1}, &saved
	back, data := comesBack(t, saved)
	if !reflect.DeepEqual(back, want) {
		t.Errorf("%+v comes back as %+v", want, back)
	}
	if _, without := comesBack(t, want); !bytes.Equal(data, without) {
		t.Error("what is no part of the number has been stored")
	}
	if sharedOne.Int64() != 1 {
		t.Errorf("the unmarshaler's constant has become %v", sharedOne)
	}
	if back, _ := comesBack(t, wideDecimal{padded: true}); !reflect.DeepEqual(back, wideDecimal{padded: true}) {
		t.Errorf("nil parts come back as %+v", back)
	}
}

// epoch is a time whose text is a number.
type epoch time.Time

func (e epoch) MarshalText() ([]byte, error) { return fmt.Append(nil, time.Time(e).Unix()), nil }

func (e *epoch) UnmarshalText(text []byte) error {
	seconds, err := strconv.ParseInt(string(text), 10, 64)
	*e = epoch(time.Unix(seconds, 0).UTC())
	return err
}

func TestTimeWithANumberForItsTextGetsNoPatch(t *testing.T) {
	if _, data := comesBack(t, epoch(time.Unix(1e9, 0))); bytes.ContainsRune(data, beforeLengths) {
		t.Errorf("it is saved as %q", data)
	}
}
