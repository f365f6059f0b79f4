package clientjson

import (
	"bytes"
	"errors"
	"math"
	"math/big"
	"reflect"
	"regexp"
	"slices"
	"strconv"

	"github.com/keelhaul/keelhaul/internal/base/limits"
)

// No text shows whether it is a number: 12e45678 may be a checksum, and "1e-9999999 EUR" a price. The value that is read from it does.
// So each value that the checks of a client's body read is charged the digits of its vast numbers, before anything can write those out.

// ErrVastNumber is the error for a client's body that may fit its type, but cannot be checked.
var ErrVastNumber = errors.New("it has numbers of so many digits that it cannot be checked: send none with a large exponent")

const (
	// bodyDigits is the budget of one body, over all its reads.
	bodyDigits = 1 << 22
	// modestDigits is the most that a number can have for free.
	modestDigits = 100
	// cheapDigits can be written and read back in under a millisecond. That time grows with their square.
	cheapDigits = 10_000
)

// digitBudget is that of one body.
type digitBudget struct {
	body    []byte
	message any // a pointer to what the handler is to get, or nil once that has been charged
	shared  sharing
	spent   float64
}

func (b *digitBudget) exhausted() bool { return b.spent > bodyDigits }

// affordsMessage charges the handler's own value, the first time that it is asked.
func (b *digitBudget) affordsMessage() bool {
	if b.message != nil {
		b.charge(b.message, exponentsIn(b.body), len(b.body))
		b.message = nil
	}
	return !b.exhausted()
}

// HasVastNumbers takes a body, and a pointer to what has been read from it. It reports whether that has numbers which would take
// far more to write out than the body took to read. Only the handler, which can refuse them, may then run their marshalers.
func HasVastNumbers(body []byte, read any) bool {
	given := exponentsIn(body)
	if len(given.powers) == 0 {
		return false
	}
	b := digitBudget{shared: targetOf(read).sharedWith(reflect.ValueOf(read).Elem(), body, request)}
	b.charge(read, given, len(body))
	return b.spent > cheapDigits
}

// meter returns a coding whose reads of some JSON, or of variants of it, are charged. They fail once the budget is exhausted.
func (b *digitBudget) meter(c coding, data []byte) coding {
	given, unmarshal := exponentsIn(data), c.unmarshal
	if len(given.powers) == 0 && len(data) < longNumber {
		return c
	}
	c.unmarshal = func(data []byte, into any) error {
		if b.exhausted() {
			return ErrVastNumber
		}
		err := unmarshal(data, into)
		if b.charge(into, given, len(data)); b.exhausted() {
			return ErrVastNumber
		}
		return err
	}
	return c
}

// charge takes a pointer to what was read from some bytes. Those pay for as many digits as they could spell out.
func (b *digitBudget) charge(value any, given exponents, size int) {
	c := digitCount{exponents: given, shared: b.shared, seen: visits{}, budget: limits.Output}
	c.add(reflect.ValueOf(value).Elem(), false, maxSteps)
	b.spent += max(c.digits-2*float64(size), 0)
}

// exponents are what looks like those in some JSON, within a text or a name too.
type exponents struct {
	powers   []float64 // without their signs, in order
	mantissa int       // the most digits that stand before one, by which a decimal's own may differ
}

// include reports whether a decimal's exponent may have come from one of them.
func (e exponents) include(power float64) bool {
	i, _ := slices.BinarySearch(e.powers, power-float64(e.mantissa))
	return i < len(e.powers) && e.powers[i] <= power+float64(e.mantissa)
}

var asciiEscape = regexp.MustCompile(`\\u00[2-7][[:xdigit:]]`)

// exponentsIn returns those that are not modest.
func exponentsIn(data []byte) (found exponents) {
	if bytes.Contains(data, []byte(`\u00`)) {
		data = asciiEscape.ReplaceAllFunc(data, func(escape []byte) []byte {
			c, _ := strconv.ParseUint(string(escape[2:]), 16, 8)
			return []byte{byte(c)}
		})
	}
	mantissa, hexadecimal := 0, false
	for i, c := range data {
		switch letter := c | 0x20; {
		case isDigit(c), mantissa > 0 && (c == '.' || c == '_'):
			mantissa++
			continue
		case letter == 'x' && mantissa > 0:
			hexadecimal = true
		case letter == 'e' && mantissa > 0, letter == 'p' && (mantissa > 0 || hexadecimal):
			if power := powerAt(data[i+1:]); power > modestDigits {
				found = exponents{append(found.powers, power), max(found.mantissa, mantissa)}
			}
		case c == '"':
			hexadecimal = false
		}
		mantissa = 0
	}
	slices.Sort(found.powers)
	return found
}

func powerAt(text []byte) (power float64) {
	for i, c := range text {
		if isDigit(c) {
			power = 10*power + float64(c-'0')
		} else if c != '_' && (i > 0 || c != '-' && c != '+') {
			break
		}
	}
	return power
}

// digitCount adds up what it would take to write the vast numbers in a value.
type digitCount struct {
	exponents exponents
	digits    float64
	shared    sharing
	seen      visits
	budget    int
}

var (
	bigIntType   = reflect.TypeFor[big.Int]()
	bigFloatType = reflect.TypeFor[big.Float]()
)

// add takes an addressable value, and whether it lies in a type with a marshaler.
func (c *digitCount) add(v reflect.Value, marshals bool, steps int) {
	if c.budget--; c.budget < 0 || steps == 0 || c.shared.has(v) {
		return
	}
	switch kind, t := v.Kind(), v.Type(); {
	case kind == reflect.Struct && t.ConvertibleTo(bigIntType): // a big.Rat has two
		c.note(float64((*big.Int)(v.Addr().UnsafePointer()).BitLen()) / math.Log2(10))
	case kind == reflect.Struct && t.ConvertibleTo(bigFloatType):
		digits := math.Abs(float64((*big.Float)(v.Addr().UnsafePointer()).MantExp(nil))) / math.Log2(10)
		c.note(digits * max(digits/modestDigits, 1)) // the time that it takes grows with the square
	case v.CanInt() && marshals: // any library's decimal keeps the exponent that it was given
		if power := math.Abs(float64(v.Int())); c.exponents.include(power) {
			c.note(power)
		}
	case kind == reflect.Array || kind == reflect.Slice:
		for i := 0; i < v.Len() && t.Elem().Kind() > reflect.Complex128; i++ { // not those of numbers
			c.add(v.Index(i), marshals, steps-1)
		}
	case kind == reflect.Map && c.seen.first(v.UnsafePointer(), t):
		for key, value := range v.Seq2() {
			c.add(withAddress(key), marshals, steps-1)
			c.add(withAddress(value), marshals, steps-1)
		}
	case kind == reflect.Pointer && !v.IsNil() && !guarded(t) && c.seen.first(v.UnsafePointer(), t), kind == reflect.Interface && !v.IsNil():
		c.add(withAddress(v.Elem()), marshals, steps-1)
	case kind == reflect.Struct && t != timeType:
		marshals = marshals || has(t, jsonMarshaler) || has(t, textMarshaler)
		for i := range v.NumField() {
			if !isTable(t.Field(i)) {
				c.add(exposed(v.Field(i)), marshals, steps-1)
			}
		}
	}
}

func (c *digitCount) note(digits float64) {
	if digits > modestDigits {
		c.digits += digits
	}
}

// HasUnmarshalers reports whether any of the program's own code runs when a type is read.
func HasUnmarshalers(t reflect.Type) bool {
	return anyTypeIn(t, map[reflect.Type]bool{}, func(t reflect.Type) bool {
		return t != timeType && t != rawType && t != droppedType && (has(t, jsonUnmarshaler) || has(t, textUnmarshaler))
	})
}

// HasBigNumbers reports whether a type has a big.Int within it, as a big.Rat and most decimals have.
func HasBigNumbers(t reflect.Type) bool {
	return anyStructIn(t, func(t reflect.Type) bool { return t.ConvertibleTo(bigIntType) })
}

// maxRatExponent is the largest that a big.Rat reads. It then takes 400 KB.
const maxRatExponent = 1e6

// HasVastExponents reports whether such numbers in some JSON might take megabytes, and seconds to read.
func HasVastExponents(data []byte) bool {
	digits := 0.0
	for _, power := range exponentsIn(data).powers {
		digits += min(power, maxRatExponent)
	}
	return digits > 32*maxRatExponent
}
