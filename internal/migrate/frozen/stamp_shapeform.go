package frozen

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
)

// The stored form of a shape is part of the disk format. Its numbers are uvarints:
//
//	shape:  kind + ownBit + codeBit + plainZeroBit, and then
//	        for a number, a list or a map: its detail
//	        for a pointer, a list or a map: the shape of its element
//	        for a struct: the number of its fields, and each field
//	        for kindEarlier: which of the pointers, lists, maps and structs so far it is, counted from 0
//	field:  length of its name × 8 + omitsBit + hiddenBit + quotedBit or cacheBit | name | shape
const (
	kindBits     = 0x0f
	ownBit       = 0x10
	codeBit      = 0x20
	plainZeroBit = 0x40

	omitsBit  = 1
	hiddenBit = 2
	quotedBit = 4 // unless it is hidden
	cacheBit  = 4 // if it is
)

func (k shapeKind) hasDetail() bool { return k == kindNumber || k == kindList || k == kindMap }

func bitIf(set bool, bit uint64) uint64 {
	if set {
		return bit
	}
	return 0
}

func (s *shape) appendTo(to []byte, earlier map[*shape]int) []byte {
	if i, given := earlier[s]; given {
		return binary.AppendUvarint(append(to, byte(kindEarlier)), uint64(i))
	}
	to = binary.AppendUvarint(to, uint64(s.kind)|bitIf(s.own, ownBit)|bitIf(s.code, codeBit)|bitIf(s.plainZero, plainZeroBit))
	if s.kind.hasDetail() {
		to = binary.AppendUvarint(to, uint64(s.detail))
	}
	if s.kind < kindPointer {
		return to
	} else if earlier[s] = len(earlier); s.kind != kindStruct {
		return s.elem.appendTo(to, earlier)
	}
	to = binary.AppendUvarint(to, uint64(len(s.fields)))
	for _, f := range s.fields {
		to = binary.AppendUvarint(to, uint64(len(f.name))*8|bitIf(f.omits, omitsBit)|bitIf(f.hidden, hiddenBit)|bitIf(f.quoted, quotedBit)|bitIf(f.cache, cacheBit))
		to = f.shape.appendTo(append(to, f.name...), earlier)
	}
	return to
}

var errBadStamp = errors.New("its stamp is damaged")

func parseShape(stored []byte) (*shape, error) {
	p := shapeParser{rest: bytes.NewBuffer(stored)}
	if s := p.shape(); !p.bad && p.rest.Len() == 0 {
		return s, nil
	}
	return nil, errBadStamp
}

type shapeParser struct {
	rest    *bytes.Buffer
	earlier []*shape
	bad     bool
}

// number reads one that must be below a limit.
func (p *shapeParser) number(limit int) int {
	n, err := binary.ReadUvarint(p.rest)
	if p.bad = p.bad || err != nil || n >= uint64(limit); p.bad {
		return 0
	}
	return int(n)
}

func (p *shapeParser) shape() *shape {
	head := p.number(2 * plainZeroBit)
	s := &shape{kind: shapeKind(head & kindBits), own: head&ownBit != 0, code: head&codeBit != 0, plainZero: head&plainZeroBit != 0}
	if s.kind.hasDetail() {
		s.detail = p.number(math.MaxInt)
	}
	switch s.kind {
	case kindEarlier:
		if i := p.number(len(p.earlier)); !p.bad {
			return p.earlier[i]
		}
	case kindPointer, kindList, kindMap:
		p.earlier = append(p.earlier, s)
		s.elem = p.shape()
	case kindStruct:
		p.earlier = append(p.earlier, s)
		for count := p.number(p.rest.Len()); count > 0 && !p.bad; count-- {
			head := p.number(8 * p.rest.Len())
			f := &slot{name: string(p.rest.Next(head / 8)), omits: head&omitsBit != 0, hidden: head&hiddenBit != 0}
			f.quoted, f.cache = !f.hidden && head&quotedBit != 0, f.hidden && head&cacheBit != 0
			f.shape = p.shape()
			s.fields = append(s.fields, f)
		}
		s.indexNames()
	default:
		p.bad = p.bad || s.kind > kindEarlier
	}
	return s
}
