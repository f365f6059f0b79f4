package clientjson

import (
	"bytes"
	"regexp"
	"slices"
)

// A number of any size, such as a big.Float, reads 1e600000000 at once, and takes hours and gigabytes to write it out.
// A big.Rat is slow to read it too. A handler can refuse such a number, so the checks of a client's body must never see it.
// They leave out a part that was given only a text or a number, and give any other part a copy with small exponents.
// But the type may refuse that copy, or find a number inside a longer text. So all that they read is also held to a budget: see body_digits.go.

// tamed returns a copy with small numbers. If the type refuses that, it returns the original, and false.
func (c coding) tamed(data []byte) (_ []byte, ok bool) {
	for _, shrink := range []shrinker{cutDigits, zeroDigits} {
		if small := withSmallExponents(data, shrink); small == nil {
			return data, true
		} else if c.reads(small) {
			return small, true
		}
	}
	return data, false
}

// shrinker is given the digits of a lengthy number, and returns those of a modest one.
type shrinker func(digits []byte, quoted bool) []byte

func cutDigits(digits []byte, _ bool) []byte { return slices.Concat(digits[:30], []byte("1")) }

// zeroDigits keeps the length of a text, which may be bytes in hexadecimal or base64.
func zeroDigits(digits []byte, quoted bool) []byte {
	if !quoted || bytes.IndexByte(digits, '.') >= 0 {
		return cutDigits(digits, quoted)
	}
	return append(bytes.Repeat([]byte("0"), len(digits)-1), '1')
}

// vast matches a number or a text whose exponent is 100 or more, in any notation that math/big reads.
var vast = regexp.MustCompile(`^"?\s*[-+]?(?:0[xX][[:xdigit:]_.]+[pP]|(?:0[bBoO])?[0-9_.]+[eEpP])[-+]?([0_]*[1-9]_?[0-9]_?[0-9][0-9_]*)\s*"?$`)

// These match what stands before and after the digits of such a number.
var (
	beforeDigits = regexp.MustCompile(`^"?\s*[-+]?(0[xXbBoO])?`)
	afterDigits  = regexp.MustCompile(`^(?:[eEpP][-+]?[0-9_]+)?\s*"?$`)
)

// withSmallExponents returns some JSON with modest numbers in place of its vast ones, or nil if it has none.
func withSmallExponents(data []byte, shrink shrinker) (tamed []byte) {
	copied := 0
	for start, end := range scalars(data) {
		text := data[start:end]
		if bytes.IndexByte(text, '\\') >= 0 {
			text = slices.Concat([]byte(`"`), unquoteName(text), []byte(`"`))
		}
		if small := modest(text, shrink); !bytes.Equal(small, text) {
			tamed = append(append(tamed, data[copied:start]...), bytes.Map(asSpace, small)...)
			copied = end
		}
	}
	if tamed == nil {
		return nil
	}
	return append(tamed, data[copied:]...)
}

// modest shrinks a lengthy number, and makes a vast exponent 30. That keeps
// its length, since the text may be an id that only looks like a number.
func modest(text []byte, shrink shrinker) []byte {
	if len(text) >= longNumber { // so many digits amount to an exponent
		head, digits := beforeDigits.Find(text), "0123456789_."
		if bytes.ContainsAny(head, "xX") {
			digits += "abcdefABCDEF"
		}
		if tail := bytes.TrimLeft(text[len(head):], digits); len(text)-len(head)-len(tail) >= longNumber && afterDigits.Match(tail) {
			text = slices.Concat(head, shrink(text[len(head):len(text)-len(tail)], text[0] == '"'), tail)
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

func isDigit(c byte) bool { return '0' <= c && c <= '9' }
