package values

import (
	"bytes"
	"reflect"
	"regexp"
	"slices"
	"unsafe"
)

// orderTries is how often a word is written to see whether its text varies. A range over a map of
// two keeps one order 7 times in 8, so that goes unseen less than once in 10^14.
const orderTries = 256

// writesAgain reports whether a word that has been read from a text writes the same, and so has lost nothing of it.
// A set may write its members in another order: either by chance, or because it has none to keep.
func (n *node) writesAgain(text []byte, p unsafe.Pointer) bool {
	again, err := n.marshal(p)
	switch {
	case err != nil || bytes.Equal(again, text):
		return err == nil
	case !slices.Equal(slices.Sorted(slices.Values(again)), slices.Sorted(slices.Values(text))):
		return false
	}
	// Numbers that have changed places may be a day and a month.
	isSet := !keepsOrder(n.typ) && (n.core().Kind() == reflect.Map || bytes.Equal(nonDigits.ReplaceAll(again, nil), nonDigits.ReplaceAll(text, nil)))
	return isSet && slices.Equal(tokens(again), tokens(text)) || n.varies(again, p)
}

// varies reports whether a word sometimes has another text than the given one.
func (n *node) varies(text []byte, p unsafe.Pointer) bool {
	for range orderTries {
		if again, err := n.marshal(p); err == nil && !bytes.Equal(again, text) {
			return true
		}
	}
	return false
}

// steadiness finds out whether a message's words are written the same each time. Only then does another digest prove another message.
type steadiness struct {
	tried   map[string]bool
	bytes   int
	doubted bool
}

// maxTried bounds the work, in bytes of different texts. A message that has more stays in doubt.
const maxTried = 1 << 10

func (s *steadiness) try(n *node, text []byte, p unsafe.Pointer) {
	if kind := n.core().Kind(); s.doubted || s.tried[string(text)] || kind == reflect.String || kind == reflect.Array {
		return
	}
	s.tried[string(text)], s.bytes = true, s.bytes+len(text)
	s.doubted = s.bytes > maxTried || n.varies(text, p)
}

var token, nonDigits = regexp.MustCompile(`[\pL\pN]+`), regexp.MustCompile(`\D+`)

// tokens returns the names and numbers in a text, sorted.
func tokens(text []byte) []string {
	return slices.Sorted(slices.Values(token.FindAllString(string(text), -1)))
}

// keepsOrder is false for a type that has only bits, bools and maps.
func keepsOrder(t reflect.Type) bool {
	if t.Kind() == reflect.Struct {
		return slices.ContainsFunc(slices.Collect(t.Fields()), func(f reflect.StructField) bool { return keepsOrder(f.Type) })
	}
	return t.Kind() >= reflect.Array && t.Kind() != reflect.Map
}
