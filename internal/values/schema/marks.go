package schema

import (
	"bytes"
	"fmt"
	"reflect"

	"github.com/keelhaul/keelhaul/internal/base/limits"
)

// JSON writes bytes as a string of base64, so "HELD" is both a word and three bytes. A field
// that changed from the one type to the other would be misread, and nothing would show it.
// So in stored JSON each string that could be either has a mark before it. The marks are white
// space, which any other reader passes over. They are part of the disk format, from folder format 3.
const (
	textMark  = ' '
	bytesMark = '\t'
)

// mark returns JSON, which must be compact, with marks. It is read as the given value.
func (s *schema) mark(data []byte, value reflect.Value, shared sharing) []byte {
	var members map[int]string
	if s.root.lends {
		members = s.marksOfMembers(data, shared)
	}
	marked := s.markWith(members, data, value, shared)
	if len(members) > 0 && overLimit(data, marked) {
		marked = s.markWith(nil, data, value, shared)
	}
	if overLimit(data, marked) {
		return data
	}
	return marked
}

// overLimit is for the rule that what is within its limit as JSON must stay so.
func overLimit(data, marked []byte) bool {
	return len(data) <= limits.Item && len(marked) > limits.Item || len(data) <= limits.Body && len(marked) > limits.Body
}

// markWith marks the strings, and also puts in the marks of members, by their offsets.
func (s *schema) markWith(members map[int]string, data []byte, value reflect.Value, shared sharing) []byte {
	var (
		marked []byte
		copied int
		kinds  map[int]byte // by offset; nil if every string is text
		held   holdings
	)
	for start, end := nextString(data, 0); start >= 0; start, end = nextString(data, end) {
		if mark := members[end]; mark != "" {
			if marked == nil {
				marked = make([]byte, 0, len(data)+len(data)/32+2*len(members))
			}
			marked, copied = append(append(marked, data[copied:end]...), mark...), end
		}
		if end < len(data) && data[end] == ':' || !mayBeBase64(data[start+1:end-1]) {
			continue
		}
		if kinds == nil && (s.bytes || s.custom) {
			kinds = s.kindsOfStrings(data)
		}
		mark := byte(textMark)
		if kinds != nil {
			mark = kinds[start]
		}
		if mark == 0 && s.custom { // a marshaler's
			if held == nil {
				held = holdingsOf(value, shared)
			}
			mark = held.markOf(data[start:end])
		}
		if mark == 0 {
			continue
		}
		if marked == nil {
			marked = make([]byte, 0, len(data)+len(data)/32+1)
		}
		marked, copied = append(append(marked, data[copied:start]...), mark), start
	}
	if marked == nil {
		return data
	}
	return append(marked, data[copied:]...)
}

// nextString returns the bounds of the first string at or after an offset that is in none, or -1.
func nextString(data []byte, from int) (start, end int) {
	i := bytes.IndexByte(data[from:], '"')
	if i < 0 {
		return -1, -1
	}
	start = from + i
	for end = start + 1; data[end] != '"'; end++ {
		if data[end] == '\\' {
			end++
		}
	}
	return start, end + 1
}

// mayBeBase64 errs towards yes. A decoder passes over line breaks, which JSON escapes.
func mayBeBase64(text []byte) bool {
	escaped := false
	for _, c := range text {
		if c == '\\' {
			escaped = true
		} else if !('a' <= c|0x20 && c|0x20 <= 'z' || '/' <= c && c <= '9' || c == '+' || c == '=') {
			return false
		}
	}
	return escaped || len(text) > 0 && len(text)%4 == 0
}

func (s *schema) kindsOfStrings(data []byte) map[int]byte {
	f := &fitting{from: stored, data: data, input: *bytes.NewBuffer(data), kinds: map[int]byte{}, rewritten: true}
	f.dec.Reset(&f.input, syntaxOnly...)
	_ = f.value(s.root, "") // it was written from this type
	return f.kinds
}

// text reads a string, and holds it to its mark. One that was stored before there were marks has none.
func (f *fitting) text(n *node, label string) error {
	value, err := f.dec.ReadValue()
	if err != nil {
		return err
	}
	start, own, other := int(f.dec.InputOffset())-len(value), byte(textMark), byte(bytesMark)
	if n.typ.Kind() == reflect.Slice {
		own, other = other, own
	}
	if f.kinds != nil {
		f.kinds[start] = own
	} else if start > 0 && f.data[start-1] == other {
		return fmt.Errorf("%s is a %v, and would misread what is stored, as if it were retyped between string and []byte", label, n.typ)
	}
	return nil
}

// mayMisread reports whether the JSON may have a mark that some part of the type contradicts.
func (s *schema) mayMisread(data []byte) bool {
	return bytes.IndexByte(data, bytesMark) >= 0 || s.bytes && bytes.Contains(data, []byte{textMark, '"'})
}
