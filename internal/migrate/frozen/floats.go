package frozen

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/big"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync"

	jsonv2 "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"
)

// strconv takes some 20 µs for a number at the edge of a float's range, such as 5e-324: hundreds of times as long as
// for any other. A megabyte of them would outlast a turn before the handler has begun. So JSON that has many is
// decoded with [parseFloat], which gives the same floats.

// maxSlowNumbers is how many of them are left to strconv.
const maxSlowNumbers = 1000

var errSlowNumbers = fmt.Errorf("it has more than %d numbers at the edge of a float's range, which take too long to read: round them, or send fewer at a time", maxSlowNumbers)

// floats says which floats a type has, also within the parts that decode themselves.
type floats struct {
	bits   int  // of the narrowest, or 0 if it has none
	quoted bool // one has the option "string"
}

func (f *floats) note(t reflect.Type, seen map[reflect.Type]bool) {
	if seen[t] || t == timeType {
		return
	}
	seen[t] = true
	switch t.Kind() {
	case reflect.Float32:
		f.bits = 32
	case reflect.Float64, reflect.Interface:
		if f.bits == 0 {
			f.bits = 64
		}
	case reflect.Pointer, reflect.Slice, reflect.Array, reflect.Map:
		f.note(t.Elem(), seen)
	case reflect.Struct:
		for field := range t.Fields() {
			_, options, _ := strings.Cut(field.Tag.Get("json"), ",")
			f.quoted = f.quoted || isFloat(pointee(field.Type)) && slices.Contains(strings.Split(options, ","), "string")
			f.note(field.Type, seen)
		}
	}
}

func isFloat(t reflect.Type) bool { return t.Kind() == reflect.Float32 || t.Kind() == reflect.Float64 }

// unmarshal is json.Unmarshal, but leaves few slow numbers of a client's to strconv.
func (s *schema) unmarshal(data []byte, into any, from source) error {
	// Only encoding/json/v2 can be given another way to read floats, and it reads some types differently.
	switch slow := s.floats.manySlow(data); {
	case slow && !s.custom && !s.irregular:
		return jsonv2.Unmarshal(data, into, jsonv1.DefaultOptionsV1(), withParseFloat)
	case slow && from == request:
		return errSlowNumbers
	}
	return json.Unmarshal(data, into)
}

func (f floats) manySlow(data []byte) bool {
	if f.bits == 0 || len(data) < 4*maxSlowNumbers {
		return false
	}
	slow := 0
	for start, end := range scalars(data) {
		text := data[start:end]
		if text[0] == '"' && !f.quoted {
			continue
		} else if text[0] == '"' {
			text = unquoteName(text)
		}
		if !bytes.ContainsAny(text, "eE") && len(text) < moderate {
			continue
		} else if _, is := slowNumber(string(text), f.bits); is {
			if slow++; slow > maxSlowNumbers {
				return true
			}
		}
	}
	return false
}

// scalars yields where the numbers and strings in some JSON begin and end. Names are left out.
func scalars(data []byte) func(yield func(start, end int) bool) {
	return func(yield func(start, end int) bool) {
		for i := 0; i < len(data); i++ {
			start := i
			if data[i] == '"' {
				for i++; i < len(data) && data[i] != '"'; i++ {
					if data[i] == '\\' {
						i++
					}
				}
				if i >= len(data) {
					return
				} else if rest := bytes.TrimLeft(data[i+1:], " \t\r\n"); len(rest) > 0 && rest[0] == ':' {
					continue
				}
			} else if data[i] == '-' || '0' <= data[i] && data[i] <= '9' {
				for i+1 < len(data) && strings.IndexByte("0123456789+-.eE", data[i+1]) >= 0 {
					i++
				}
			} else {
				continue
			}
			if !yield(start, i+1) {
				return
			}
		}
	}
}

const (
	moderate   = 37  // as a power of ten. strconv's slow way is quick enough for a number within it
	outOfRange = 340 // and it does not take that way for one beyond this
	longNumber = 400 // a text this long pays for its own time
)

var powersOfTen = sync.OnceValue(func() []*big.Int {
	powers := []*big.Int{big.NewInt(1)}
	for i := range outOfRange + longNumber {
		powers = append(powers, new(big.Int).Mul(powers[i], big.NewInt(10)))
	}
	return powers
})

// isNumeral is true of a decimal number that encoding/json takes between quotes, where it is less strict than JSON.
func isNumeral(text string) bool {
	digitsOnly := func(s string) bool { return !strings.ContainsFunc(s, func(r rune) bool { return r < '0' || r > '9' }) }
	mantissa, exponent, raised := strings.Cut(strings.ToLower(text), "e")
	whole, fraction, _ := strings.Cut(strings.TrimPrefix(mantissa, "-"), ".")
	if strings.HasPrefix(exponent, "-") || strings.HasPrefix(exponent, "+") {
		exponent = exponent[1:]
	}
	return whole+fraction != "" && mantissa[0] != '.' && raised == (exponent != "") && digitsOnly(whole) && digitsOnly(fraction) && digitsOnly(exponent)
}

// slowNumber reports whether strconv may take its slow way, and for long: for a number that is subnormal
// or only just out of range, or that has so many digits that it may lie halfway between two floats.
func slowNumber(text string, bits int) (d decimal, slow bool) {
	if len(text) > longNumber || !isNumeral(text) {
		return d, false
	}
	d, ok := decimalOf(text)
	power := d.exponent + int64(len(d.digits)) - 1
	power = max(power, -power)
	return d, ok && power > moderate && power < outOfRange && (bits == 32 || power > 307 || len(d.digits) > 19)
}

// parseFloat is strconv.ParseFloat.
func parseFloat(text string, bits int) (float64, error) {
	d, slow := slowNumber(text, bits)
	if !slow {
		return strconv.ParseFloat(text, bits)
	}
	exact, _ := new(big.Int).SetString(d.digits, 10)
	power, shift := powersOfTen()[max(d.exponent, -d.exponent)], 0
	if d.exponent >= 0 {
		exact.Mul(exact, power)
	} else {
		// The quotient has more bits than any float, and its last one says whether there was a remainder. So it is rounded as the fraction would be.
		shift = power.BitLen() + 60
		if _, rest := exact.QuoRem(exact.Lsh(exact, uint(shift)), power, new(big.Int)); rest.Sign() != 0 {
			exact.SetBit(exact, 0, 1)
		}
	}
	if d.negative {
		exact.Neg(exact)
	}
	wide := new(big.Float).SetInt(exact)
	wide.SetMantExp(wide, -shift)
	var rounded float64
	if bits == 32 {
		narrow, _ := wide.Float32()
		rounded = float64(narrow)
	} else {
		rounded, _ = wide.Float64()
	}
	if math.IsInf(rounded, 0) {
		return rounded, strconv.ErrRange
	}
	return rounded, nil
}

var withParseFloat = jsonv2.WithUnmarshalers(jsonv2.UnmarshalFromFunc(func(dec *jsontext.Decoder, pointer any) error {
	v := reflect.ValueOf(pointer).Elem()
	t := v.Type()
	if t == reflect.TypeFor[any]() {
		t = reflect.TypeFor[float64]()
	}
	if !isFloat(t) || dec.PeekKind() != '0' {
		return errors.ErrUnsupported // so it is decoded as usual
	}
	text, err := dec.ReadValue()
	if err != nil {
		return err
	}
	parsed, err := parseFloat(string(text), t.Bits())
	if err != nil {
		return &json.UnmarshalTypeError{Value: "number " + string(text), Type: t, Field: dec.StackPointer().LastToken()}
	}
	v.Set(reflect.ValueOf(parsed).Convert(t))
	return nil
}))
