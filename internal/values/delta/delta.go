// Package delta says how to make one text from another that is much like it.
//
// It is made for an actor's state before and after a turn: a few places differ, and the
// rest keeps its order. So it compares the two side by side, and searches only where
// they part. That costs a few percent of encoding the state, where a compressor or
// a general diff, which index all of the old text, would cost more than they save.
//
// A delta is a list of steps. Each is a literal, as its length and its bytes, and then
// a piece of the old text, as its offset and its length. The numbers are varints.
package delta

import (
	"bytes"
	"encoding/binary"
	"errors"
)

// anchor is how many equal bytes show that the texts have met again. It is more than
// the names and punctuation that the records of a list tend to have in common.
const anchor = 48

// Make returns a delta from old to text, or nil if it finds none within limit bytes.
func Make(old, text []byte, limit int) (delta []byte) {
	for at := 0; len(text) > 0; { // at is where in old the last piece ended
		literal, from := meet(old, at, text)
		if len(delta)+literal > limit {
			return nil
		}
		length := commonPrefix(old[from:], text[literal:])
		delta = AppendStep(delta, text[:literal], from, length)
		at, text = from+length, text[literal+length:]
	}
	if len(delta) > limit {
		return nil
	}
	return delta
}

// AppendStep adds a step to a delta: a literal, and then so many bytes of the old text.
func AppendStep(delta, literal []byte, from, length int) []byte {
	delta = append(binary.AppendUvarint(delta, uint64(len(literal))), literal...)
	return binary.AppendUvarint(binary.AppendUvarint(delta, uint64(from)), uint64(length))
}

// meet finds a place where text goes on as old does, near at. If there is none, all of text is literal.
//
// It looks twice as far each time, in both texts, so the search is as long as what was
// inserted or deleted. Then it goes back to where the match begins.
func meet(old []byte, at int, text []byte) (literal, from int) {
	for reach := anchor; len(text) >= anchor && reach < 2*len(text); reach *= 2 {
		literal = min(reach-anchor, len(text)/2, len(text)-anchor)
		start, end := max(0, at-2*reach), min(len(old), at+4*reach)
		if i := bytes.Index(old[start:end], text[literal:literal+anchor]); i >= 0 {
			back := commonSuffix(old[:start+i], text[:literal])
			return literal - back, start + i - back
		}
	}
	return len(text), 0
}

func commonPrefix(a, b []byte) (n int) {
	const block = 128
	for n+block <= min(len(a), len(b)) && bytes.Equal(a[n:n+block], b[n:n+block]) {
		n += block
	}
	for n < min(len(a), len(b)) && a[n] == b[n] {
		n++
	}
	return n
}

func commonSuffix(a, b []byte) (n int) {
	for n < min(len(a), len(b)) && a[len(a)-1-n] == b[len(b)-1-n] {
		n++
	}
	return n
}

// ErrMalformed means that a delta is damaged, or was made for another text.
var ErrMalformed = errors.New("the delta does not fit its text")

// Apply returns the text that a delta was made for, which may have at most limit bytes. It leaves old alone.
func Apply(old, delta []byte, limit int) ([]byte, error) {
	text := make([]byte, 0, len(old)+len(delta))
	number := func(most int) (int, bool) {
		n, size := binary.Uvarint(delta)
		delta = delta[max(size, 0):]
		return int(n), size > 0 && n <= uint64(most)
	}
	for len(delta) > 0 {
		literal, ok := number(limit - len(text))
		if !ok || literal > len(delta) {
			return nil, ErrMalformed
		}
		text, delta = append(text, delta[:literal]...), delta[literal:]
		from, ok := number(len(old))
		if !ok {
			return nil, ErrMalformed
		}
		length, ok := number(min(len(old)-from, limit-len(text)))
		if !ok {
			return nil, ErrMalformed
		}
		text = append(text, old[from:from+length]...)
	}
	return text, nil
}

// Length is that of the text which [Apply] would make, without making it. It is at most limit, even for a malformed delta.
func Length(delta []byte, limit int) (length int) {
	number := func() int {
		n, size := binary.Uvarint(delta)
		if size <= 0 {
			size = len(delta)
		}
		delta = delta[size:]
		return int(min(n, uint64(limit)))
	}
	for len(delta) > 0 && length < limit {
		literal := number()
		delta = delta[min(literal, len(delta)):]
		number() // where the copy begins
		length += literal + number()
	}
	return min(length, limit)
}
