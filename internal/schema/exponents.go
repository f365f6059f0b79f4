package schema

import (
	"bytes"
	"encoding/json"
	"fmt"
	"reflect"
	"regexp"
	"slices"
	"strconv"
)

// A number of any size, such as a big.Float, reads 1e600000000 at once, and takes hours and gigabytes to write it out.
// A handler can refuse such a number before that happens, so the checks of a client's body must never write it.
// They leave out a part that was given only a text or a number, and give any other part a copy with small exponents.
// If the type refuses that copy, which a client can arrange, the part is checked without being written at all.

// vast matches a number or a text whose exponent is 100 or more, in any notation that math/big reads.
var vast = regexp.MustCompile(`^"?\s*[-+]?(?:0[xX][[:xdigit:]_.]+[pP]|(?:0[bBoO])?[0-9_.]+[eEpP])[-+]?([0_]*[1-9]_?[0-9]_?[0-9][0-9_]*)\s*"?$`)

// These match what stands before and after the digits of such a number.
var (
	beforeDigits = regexp.MustCompile(`^"?\s*[-+]?(0[xXbBoO])?`)
	afterDigits  = regexp.MustCompile(`^(?:[eEpP][-+]?[0-9_]+)?\s*"?$`)
)

// withSmallExponents returns some JSON with modest numbers in place of its vast ones, or nil if it has none.
func withSmallExponents(data []byte) (tamed []byte) {
	copied := 0
	for start, end := range scalars(data) {
		text := data[start:end]
		if bytes.IndexByte(text, '\\') >= 0 {
			text = slices.Concat([]byte(`"`), unquoteName(text), []byte(`"`))
		}
		if small := modest(text); !bytes.Equal(small, text) {
			tamed = append(append(tamed, data[copied:start]...), bytes.Map(asSpace, small)...)
			copied = end
		}
	}
	if tamed == nil {
		return nil
	}
	return append(tamed, data[copied:]...)
}

// modest cuts a lengthy number to 31 digits, and makes a vast exponent 30. That keeps
// its length, since the text may be an id that only looks like a number.
func modest(text []byte) []byte {
	if len(text) >= longNumber { // so many digits amount to an exponent
		head, digits := beforeDigits.Find(text), "0123456789_."
		if bytes.ContainsAny(head, "xX") {
			digits += "abcdefABCDEF"
		}
		if tail := bytes.TrimLeft(text[len(head):], digits); len(text)-len(head)-len(tail) >= longNumber && afterDigits.Match(tail) {
			text = slices.Concat(text[:len(head)+30], []byte("1"), tail)
		}
	}
	if bytes.ContainsAny(text, "eEpP") {
		if at := vast.FindSubmatchIndex(text); at != nil {
			text = slices.Concat(text[:at[2]], bytes.Repeat([]byte("0"), at[3]-at[2]-2), []byte("30"), text[at[3]:])
		}
	}
	return text
}

// asSpace keeps a tab or a newline that was escaped from spoiling its string.
func asSpace(r rune) rune { return max(r, ' ') }

// mayBeRounded reports whether a client's number is an integer with more digits than a float64 is sure to keep.
func mayBeRounded(scalar []byte) bool {
	return len(scalar) > 15 && len(scalar) <= longNumber && !bytes.ContainsAny(scalar, `".eE`)
}

// unwritten checks a client's JSON by reading alone. It treats the type as one that writes nothing, so each member is probed.
func (f *fitting) unwritten(data []byte, c coding) error {
	if _, err := c.read(data); err != nil {
		return err
	}
	p := probe{coding: c, given: tree(data), size: len(data)}
	if err := p.roundedByType(p.given, nil); err != nil {
		return err
	}
	var found divergences
	found.within(p.given, nil)
	return f.unread(found, &p)
}

// roundedByType finds an integer that a float64 would round, where the Go type has a float or an interface for it.
// Nothing is written that could show it.
func (p *probe) roundedByType(given any, at path) error {
	t := at.in(p.typ)
	if t == nil {
		return nil
	} else if t = pointee(t); t.Kind() == reflect.Interface || t.Kind() == reflect.Float64 || t.Kind() == reflect.Float32 {
		if hasInexactInteger(given) {
			return fmt.Errorf("a %v would round the number at %.100v to a float64", p.typ, at)
		}
		return nil
	}
	object, _ := given.(map[string]any)
	for name, member := range object {
		if err := p.roundedByType(member, append(at, name)); err != nil {
			return err
		}
	}
	list, _ := given.([]any)
	for i, element := range list {
		if err := p.roundedByType(element, append(at, i)); err != nil {
			return err
		}
	}
	return nil
}

func hasInexactInteger(value any) bool {
	data, _ := json.Marshal(value) // it came from JSON
	for start, end := range scalars(data) {
		if text := string(data[start:end]); mayBeRounded(data[start:end]) {
			if parsed, err := parseFloat(text, 64); err == nil && !sameNumber(text, strconv.FormatFloat(parsed, 'e', -1, 64)) {
				return true
			}
		}
	}
	return false
}
