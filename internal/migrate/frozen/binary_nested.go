package frozen

import (
	"bytes"
	"encoding/binary"
	"reflect"
	"slices"
)

// A handwritten form often holds others, each after its length. One of those may be written in other bytes than were stored:
// its struct has gained or lost a field, or it is a gob, whose types each process numbers anew. That says nothing of what follows it.
// So binary_gained.go steps over it in both forms, each by its own length.

// lengthCoding reads a length, and says how many bytes that took, or 0 or less if there is none.
type lengthCoding func(data []byte) (length uint64, size int)

// lengthCodings are those of encoding/binary. The widest come first, since a part of one may pass for another.
var lengthCodings = []lengthCoding{
	fixedLength(8, binary.BigEndian.Uint64), fixedLength(8, binary.LittleEndian.Uint64),
	fixedLength(4, binary.BigEndian.Uint32), fixedLength(4, binary.LittleEndian.Uint32),
	fixedLength(2, binary.BigEndian.Uint16), fixedLength(2, binary.LittleEndian.Uint16),
	binary.Uvarint,
}

func fixedLength[N uint16 | uint32 | uint64](size int, read func([]byte) N) lengthCoding {
	return func(data []byte) (uint64, int) {
		if len(data) < size {
			return 0, 0
		}
		return uint64(read(data)), size
	}
}

// cut returns the form that follows a length at the start of some bytes, and where it ends. That is 0 if there is none, or it is empty.
func (read lengthCoding) cut(data []byte) (form []byte, end int) {
	length, size := read(data)
	if size <= 0 || length == 0 || length > uint64(len(data)-size) {
		return nil, 0
	}
	return data[size:][:length], size + int(length)
}

// sizedFormAt returns the span of a nested form with its length, if that covers a place in the outer one. Otherwise it is [nowhere].
func sizedFormAt(outer, nested []byte, at int) span {
	for start := max(0, at-len(nested)-binary.MaxVarintLen64); start <= at; start++ {
		for _, coding := range lengthCodings {
			if form, end := coding.cut(outer[start:]); start+end > at && bytes.Equal(form, nested) {
				return span{start, start + end, start + end}
			}
		}
	}
	return nowhere
}

// emptied returns some bytes with a length of 0 in place of each of some nested forms. A shifted reader may have found that, and so read a zero.
func emptied(written []byte, forms map[reflect.Type][]byte) (stored []byte) {
	for len(written) > 0 {
		put, end := written[:1], 1
		for _, coding := range slices.Backward(lengthCodings) { // so that the widest decides
			if form, after := coding.cut(written); after > 0 {
				for _, zero := range forms {
					if bytes.Equal(form, zero) {
						put, end = make([]byte, after-len(form)), after
					}
				}
			}
		}
		stored, written = append(stored, put...), written[end:]
	}
	return stored
}

// reshapedForms has those of the nested structs that have gained or lost a field, as they are written now. They are kept by their lengths.
type reshapedForms map[int]map[string]bool

func (r reshapedForms) add(form []byte) {
	if r[len(form)] == nil {
		r[len(form)] = map[string]bool{}
	}
	r[len(form)][string(form)] = true
}

// nestedForm is one that need not be written as it was stored.
type nestedForm struct {
	before []byte // what lies between it and the last one
	coding lengthCoding
	form   []byte
	isGob  bool
	head   []byte // the part of that before any nested form of its own
}

// firstIn returns the first in some bytes and where it ends, or 0.
func (r reshapedForms) firstIn(written []byte) (first nestedForm, end int) {
	for at := range written {
		for _, coding := range lengthCodings {
			if form, end := coding.cut(written[at:]); end > 0 && (r[len(form)][string(form)] || valuesOfGob(form) > 0) {
				return nestedForm{before: written[:at], coding: coding, form: form, isGob: valuesOfGob(form) > 0}, at + end
			}
		}
	}
	return nestedForm{before: written}, 0
}

// mayHaveBeen reports whether a stored form is this one but for its fields. A new version within it may be that of the outer form.
func (n nestedForm) mayHaveBeen(stored []byte) bool {
	if n.isGob {
		keeps, _ := gobKeeps(n.form, n.form, stored, true)
		return keeps
	}
	return bytes.HasPrefix(stored, n.head) || bytes.HasPrefix(n.head, stored)
}

// pattern is some bytes that have just been written, split at their nested forms.
type pattern struct {
	nested   []nestedForm
	rest     []byte
	compared int // how many bytes of nested forms have been
}

func (r reshapedForms) patternOf(written []byte) *pattern {
	p := &pattern{rest: written}
	for n, end := r.firstIn(p.rest); end > 0; n, end = r.firstIn(p.rest) {
		inner, _ := r.firstIn(n.form)
		n.head = inner.before
		p.nested, p.rest = append(p.nested, n), p.rest[end:]
	}
	return p
}

// begins reports whether stored bytes begin with the pattern. It takes what rules out a stored form for a nested one.
func (p *pattern) begins(stored []byte, unlike func(stored, written []byte) bool) bool {
	for _, n := range p.nested {
		after, found := bytes.CutPrefix(stored, n.before)
		if !found {
			return false
		}
		form, end := n.coding.cut(after)
		if end == 0 || (valuesOfGob(form) > 0) != n.isGob || unlike(form, n.form) {
			return false
		} else if p.compared += len(form); !n.mayHaveBeen(form) {
			return false
		}
		stored = after[end:]
	}
	return bytes.HasPrefix(stored, p.rest)
}

// maxPasses bounds how often a stored form is compared. A pattern with a long list would match from each of its elements.
const maxPasses = 16

// liesIn reports whether stored bytes have some that have just been written, but for the changes within their nested forms.
func (r reshapedForms) liesIn(stored, written []byte, atTheStart bool) bool {
	if atTheStart {
		return bytes.HasPrefix(stored, written) || r.patternOf(written).begins(stored, func(_, _ []byte) bool { return false })
	} else if bytes.Contains(stored, written) {
		return true
	}
	// Any byte may pass for a length, so a nested form must have kept most of its bytes.
	unlike := func(stored, written []byte) bool {
		shorter := min(len(stored), len(written))
		return valuesOfGob(stored) == 0 && (2*shorter <= max(len(stored), len(written)) || !bytes.Equal(stored[:shorter], written[:shorter]))
	}
	p := r.patternOf(written)
	for at := 0; at < len(stored) && len(p.nested) > 0 && p.compared < maxPasses*len(stored); at++ {
		if p.begins(stored[at:], unlike) {
			return true
		}
	}
	return false
}
