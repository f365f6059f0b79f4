package values

import (
	"bytes"
	"encoding"
	"encoding/json"
	"errors"
	"math/bits"
	"net"
	"reflect"
	"slices"
	"unicode/utf8"
	"unsafe"
)

// A leaf is a word or a sealed type: what its own marshaler wrote. Before that is its length plus 1, times 4, plus these flags.
// A 0 alone is a Go zero that its methods cannot write or read.
const (
	wasZero = 1 << iota
	echoes  // its writer wrote the same again after reading it, so a reader must too
)

// has reports whether a node, or one within it, is of one of some kinds.
func (n *node) has(kinds ...kind) bool {
	return slices.ContainsFunc(n.all(), func(n *node) bool { return slices.Contains(kinds, n.kind) })
}

func (n *node) hasLeaves() bool { return n.has(kindWord, kindSealed) }

func (n *node) isBinary() bool { return n.kind == kindSealed && n.size == 1 }

// marshal returns bytes that are the caller's own, since the type may use its buffer again.
func (n *node) marshal(p unsafe.Pointer) ([]byte, error) {
	v := reflect.NewAt(n.typ, p).Interface()
	if n.isBinary() {
		data, err := v.(encoding.BinaryMarshaler).MarshalBinary()
		return bytes.Clone(data), err
	}
	return json.Marshal(v)
}

// unmarshal gives the type a copy, which it may keep or change.
func (n *node) unmarshal(data []byte, p unsafe.Pointer) error {
	v := reflect.NewAt(n.typ, p).Interface()
	if n.isBinary() {
		return v.(encoding.BinaryUnmarshaler).UnmarshalBinary(bytes.Clone(data))
	}
	return json.Unmarshal(bytes.Clone(data), v)
}

// returned is a pointer to what an unmarshaler has made.
type returned struct {
	reflect.Value
	resized, vouched bool // as in a [comparison]
}

// roundTrip returns what a leaf's marshaler writes, and what its unmarshaler makes of that, provided that it is equal.
func (n *node) roundTrip(p unsafe.Pointer) ([]byte, returned, error) {
	back := returned{Value: reflect.New(n.typ)}
	data, err := n.marshal(p)
	if err != nil {
		return nil, back, err
	} else if !n.isBinary() && !utf8.Valid(data) {
		return nil, back, errors.New("its MarshalJSON gave invalid UTF-8")
	} else if err := n.unmarshal(data, back.UnsafePointer()); err != nil {
		return nil, back, errors.New("it cannot be read back from what its marshaler wrote: " + err.Error())
	}
	var c comparison
	err = c.check(n.at(p), back.Elem())
	return data, returned{back.Value, c.resized, c.vouched}, err
}

// roundTripOfZero takes a panic for a refusal. Under omitempty nothing else ever gives the methods a zero, so they need not expect one.
func (n *node) roundTripOfZero(p unsafe.Pointer) (data []byte, back returned, err error) {
	defer func() {
		if recover() != nil {
			err = errors.New("it panicked")
		}
	}()
	return n.roundTrip(p)
}

// isEnum reports whether a node is a word that can be renumbered: a number or a bool, perhaps alone in a struct.
func (n *node) isEnum() bool { return n.kind == kindWord && n.core().Kind() < reflect.Array }

// core is the node's type, without the structs that have only that.
func (n *node) core() reflect.Type {
	t := n.typ
	for t.Kind() == reflect.Struct && t.NumField() == 1 {
		t = t.Field(0).Type
	}
	return t
}

// namesZero reports whether a word's zero would be saved as some value. One that was saved as none would then not be written again as it was.
func (n *node) namesZero() bool {
	data, _, err := n.roundTripOfZero(reflect.New(n.typ).UnsafePointer())
	return err == nil && string(data) != `""` && string(data) != "null"
}

// isZeroText reports whether a word's zero is saved as just that text.
func (n *node) isZeroText(text []byte) bool {
	data, _, err := n.roundTripOfZero(reflect.New(n.typ).UnsafePointer())
	return err == nil && bytes.Equal(data, text)
}

// equalsZero is false if a method Equal expects no zero, and panics.
func (n *node) equalsZero(p unsafe.Pointer) bool {
	defer func() { _ = recover() }()
	return Equal(reflect.New(n.typ).Interface(), n.at(p).Addr().Interface())
}

// omits reports whether a leaf is itself the field that is being written, and JSON leaves out its zero.
func (e *encoder) omits(n *node) bool {
	if e.owner == nil {
		return false
	}
	f := e.owner.fields[e.field]
	return f.omits && (f.node == n || f.embedded != nil && f.elem == n)
}

func (e *encoder) leaf(n *node, p unsafe.Pointer, depth int) {
	flags, roundTrip := uint64(0), (*node).roundTrip
	if n.at(p).IsZero() {
		flags, roundTrip = wasZero, (*node).roundTripOfZero
	}
	data, back, err := roundTrip(n, p)
	if flags == wasZero && (err != nil || e.lean && e.omits(n) && (n.core().Kind() == reflect.Array || n.core().Kind() == reflect.Slice)) {
		e.b, e.rejected = append(e.b, 0), e.rejected || !e.omits(n)
		return
	} else if err != nil {
		e.fail("cannot be saved as a %v: %v", n.typ, err)
	} else if !n.isBinary() {
		e.checkDepth(data, depth)
	}
	if n.kind == kindWord {
		if again, err := n.marshal(back.UnsafePointer()); err == nil && bytes.Equal(again, data) {
			flags |= echoes
		} else if e.whole && flags != wasZero {
			e.fail("is written differently each time")
		}
		if e.repeat != nil && n.isZeroText(data) {
			flags |= wasZero
		} else if e.repeat != nil {
			e.repeat.try(n, data, p)
		}
	}
	var lengths []byte
	if back.resized && !e.whole && !n.isIP() {
		lengths = lengthsIn(n.at(p))
	} else if !e.whole && flags&wasZero == 0 {
		if places := n.placesOf(p, back, data); places != nil {
			lengths = append([]byte{beforeLengths}, places...) // they follow an empty list of lengths
		}
	}
	if lengths != nil && n.isBinary() {
		e.binaryLeaf(data, flags, lengths)
		return
	} else if lengths != nil {
		data = append(append(data, beforeLengths), lengths...)
	}
	if short := !e.whole && n.isIP() && len(*(*net.IP)(p)) == net.IPv4len || lengths != nil && n.kind == kindWord; short && flags&echoes != 0 {
		data, flags = append(data, shortIP), flags&^echoes // a release that knows no marks would not write this one again
	} else if short {
		data = append(data, varyingIP)
	}
	e.appendLeaf(data, flags)
}

func leafHead(data []byte, flags uint64) uint64 { return uint64(len(data)+1)<<2 | flags }

func (e *encoder) appendLeaf(data []byte, flags uint64) {
	e.uvarint(leafHead(data, flags))
	e.b = append(e.b, data...)
}

// leaf returns nil for a zero that has no bytes. Above the flags is the padding of its head.
func (d *decoder) leaf() (data []byte, flags uint64) {
	start := d.at
	head := d.uvarint()
	if head == 0 {
		return nil, 0
	}
	padding := d.at - start - (bits.Len64(head)+6)/7
	d.check(padding <= mixedPadding)
	if padding == mixedPadding && d.atMixed != nil {
		d.atMixed(start)
	}
	return d.take(head>>2 - 1), head&3 | uint64(padding)<<2
}

func (d *decoder) readLeaf(n *node, data []byte, flags uint64, p unsafe.Pointer, path string) {
	if d.inert || flags&wasZero != 0 && n.kind == kindWord && n.isZeroText(data) { // its unmarshaler might make an empty value of an unset one
		return
	}
	data, mark := n.cutMark(data)
	data, lengths := cutLengths(data, flags>>2)
	if !n.isBinary() {
		data, lengths, _ = bytes.Cut(data, []byte{beforeLengths})
	}
	if mark == plainKey && n.readPlainKey(data, p) {
		return
	} else if n.unmarshal(data, p) != nil { // its error may quote the value
		Misfit{Path: path, Why: "holds a value that its unmarshaler refuses"}.raise()
	}
	// A zero is no exception: an unmarshaler may give one for a name that it has lost, and the next name may have moved up to 0.
	if (flags&echoes != 0 || mark == shortIP) && !n.writesAgain(data, p) {
		Misfit{Path: path, Why: "holds a value that its type reads as another, or writes in another way"}.raise()
	}
	if (mark == shortIP || mark == varyingIP) && n.isIP() {
		*(*net.IP)(p) = (*net.IP)(p).To4()
	} else if len(lengths) > 0 && lengths[0] == beforeLengths {
		n.restorePlaces(data, lengths[1:], p)
	} else if len(lengths) > 0 {
		restoreLengths(n.at(p), lengths)
	}
}
