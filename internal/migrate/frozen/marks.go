package frozen

import (
	"bytes"
	"fmt"
	"reflect"
)

// JSON writes bytes as a string of base64, so "HELD" is both a word and three bytes. A field
// that changed from the one type to the other would be misread, and nothing would show it.
// So in stored JSON each string that could be either has a mark before it. The marks are white
// space, which any other reader passes over. They are part of the disk format, from folder format 3.
const (
	textMark  = ' '
	bytesMark = '\t'
)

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
