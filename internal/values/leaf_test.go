package values

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"net"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/limits"
)

// names reads its zero's text as an empty list.
type names []string

func (n names) MarshalText() ([]byte, error) { return []byte(strings.Join(n, " ")), nil }
func (n *names) UnmarshalText(text []byte) error {
	*n = strings.Fields(string(text))
	return nil
}

// amount is built as libraries' decimals are: its zero writes "0", which it reads as no nil.
type amount struct{ value *big.Int }

func (a amount) number() *big.Int {
	if a.value == nil {
		return new(big.Int)
	}
	return a.value
}

func (a amount) Equal(b amount) bool          { return a.number().Cmp(b.number()) == 0 }
func (a amount) MarshalText() ([]byte, error) { return a.number().MarshalText() }
func (a *amount) UnmarshalText(text []byte) error {
	a.value = new(big.Int)
	return a.value.UnmarshalText(text)
}

// filled reads its zero as an empty list, and is stored by its methods within a [wrapped].
type filled []int

func (f *filled) UnmarshalJSON(data []byte) error {
	err := json.Unmarshal(data, (*[]int)(f))
	*f = append(filled{}, *f...)
	return err
}

func TestUnsetLeafStaysUnset(t *testing.T) {
	ByMethods(reflect.TypeFor[wrapped[of[filled]]](), "first")
	for _, value := range []any{
		omittingZero[names]{}, omittingZero[names]{names{}}, of[names]{}, of[amount]{}, of[amount]{amount{new(big.Int)}},
		omittingZero[wrapped[of[filled]]]{},
	} {
		change{"as it is", value, value, admitted, reads}.check(t)
	}
}

// serial has a long text for its zero, as a UUID has.
type serial [16]byte

func (s serial) MarshalText() ([]byte, error) { return json.Marshal([16]byte(s)) }
func (s *serial) UnmarshalText(text []byte) error {
	return json.Unmarshal(text, (*[16]byte)(s))
}

func TestOmittedZerosDoNotTakeAMessageOverItsLimit(t *testing.T) {
	lines := make([]omittingZero[serial], limits.Fields/32)
	lines[1].V[0] = 7
	c, read := codecOf(t, lines), new([]omittingZero[serial])
	data, err := c.Encode([]byte("[]"), &lines)
	if v, _ := app.CutValue(data); errors.Join(err, c.Decode(data, 0, read)) != nil || len(v.Fields) > limits.Fields || !slices.Equal(*read, lines) {
		t.Errorf("it has %d bytes, and the error %v", len(v.Fields), err)
	}
}

// saltedIP has another text each time, as one that is encrypted would.
type saltedIP struct{ IP net.IP }

var salt int

func (s saltedIP) MarshalText() ([]byte, error) {
	salt++
	return fmt.Appendf(nil, "%v/%d", s.IP, salt), nil
}

func (s *saltedIP) UnmarshalText(text []byte) error {
	address, _, _ := strings.Cut(string(text), "/")
	return s.IP.UnmarshalText([]byte(address))
}

func TestAddressKeepsItsLength(t *testing.T) {
	type wrapper struct{ net.IP }
	long := net.ParseIP("192.0.2.1")
	for _, value := range []any{of[net.IP]{long}, of[net.IP]{long.To4()}, of[wrapper]{wrapper{long.To4()}}, net.IPNet{IP: long.To4(), Mask: net.CIDRMask(24, 32)}} {
		change{"as it is", value, value, admitted, reads}.check(t)
	}
	for _, ip := range []net.IP{long, long.To4()} {
		change{"with a text that varies", of[saltedIP]{saltedIP{ip}}, of[saltedIP]{saltedIP{ip}}, admitted, reads}.check(t)
	}
	change{"as a lenient enum", of[net.IP]{long.To4()}, of[stage]{}, admitted, waits}.check(t)
}

// rights writes its names in another order each time, as a range over a map would, until it is mended.
type rights uint8

var (
	rightNames           = []string{"read", "write", "erase"}
	writings, firstRight int
)

func (r rights) MarshalText() ([]byte, error) {
	var held []string
	writings++
	for i := range rightNames {
		if bit := (i + firstRight*writings/2) % len(rightNames); r&(1<<bit) != 0 {
			held = append(held, rightNames[bit])
		}
	}
	return []byte(strings.Join(held, " ")), nil
}

func (r *rights) UnmarshalText(text []byte) error {
	for i, name := range rightNames {
		if slices.Contains(strings.Fields(string(text)), name) {
			*r |= 1 << i
		}
	}
	return nil
}

// sorted loses the order of its names.
type sorted struct{ names }

func (s *sorted) UnmarshalText(text []byte) error {
	s.names = slices.Sorted(strings.FieldsSeq(string(text)))
	return nil
}

func TestSetIsReadInWhateverOrderItIsWritten(t *testing.T) {
	defer func(was []string) { rightNames = was }(rightNames)
	writings, firstRight = 1, 1 // so that the writer sees one order twice
	all := of[rights]{7}
	data := save(t, all)
	for _, firstRight = range []int{1, 0} {
		rightNames = rightNames[:3]
		if got, err := load(t, data, all); err != nil || got != all {
			t.Errorf("it is read as %v, %v", got, err)
		}
		rightNames = rightNames[:2]
		if got, err := load(t, data, all); !errors.As(err, new(Misfit)) {
			t.Errorf("without one of its names it is read as %v, %v", got, err)
		}
	}
	change{"a list that would lose its order", of[names]{names{"b", "a"}}, of[sorted]{}, admitted, waits}.check(t)
}

// These have an unmarshaler that JSON does not call for a map's key.
type (
	sku  string
	even int16
)

func (s *sku) UnmarshalJSON(data []byte) error {
	return json.Unmarshal([]byte(strings.ToUpper(string(data))), (*string)(s))
}

func (e *even) UnmarshalJSON(data []byte) error {
	if err := json.Unmarshal(data, (*int16)(e)); err != nil || *e%2 == 0 {
		return err
	}
	return errors.New("it is odd")
}

func TestKeyThatJSONTakesAsItIsComesBackSo(t *testing.T) {
	stock, shelves := map[sku]int{"ab-1": 1, "AB-1": 2, "": 3}, map[even]int{-1: 1, 0: 2, 2: 3}
	for _, c := range []change{
		{"one that tidies", stock, stock, admitted, reads},
		{"one that validates", shelves, shelves, admitted, reads},
		{"as a plain string", stock, map[string]int{"ab-1": 1, "AB-1": 2, "": 3}, admitted, reads},
		{"as a type that would change it", map[sku]int{"ab-1": 1}, map[port]int{}, admitted, waits},
		{"as a number", map[sku]int{"ab-1": 1}, shelves, admitted, waits},
	} {
		c.check(t)
	}
}
