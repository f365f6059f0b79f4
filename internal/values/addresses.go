package values

import (
	"bytes"
	"fmt"
	"net"
	"reflect"
	"slices"
	"strings"
)

// An IPv4 address has 4 bytes or 16, and neither its text nor its method Equal says which. Where a leaf's
// methods change that for an address within it, the length of each is stored beside what they wrote.
//
// Those come in the order of the addresses' values, and so hold for a later form with other fields. They tell nothing else of a cipher's contents.

var ipType = reflect.TypeFor[net.IP]()

// address is one of IPv4 within a value.
type address struct {
	ip  net.IP
	set func(net.IP)
}

// addressesIn finds those that a [comparison] looks at.
func addressesIn(v reflect.Value) (found []address) {
	var c comparison
	var walk func(v reflect.Value, putBack func())
	// A map's element or an interface's can be changed only as a copy.
	walkCopy := func(of reflect.Value, set func(reflect.Value), putBack func()) {
		copied := withAddress(of)
		walk(copied, func() { set(copied); putBack() })
	}
	walk = func(v reflect.Value, putBack func()) {
		switch kind := v.Kind(); {
		case v.Type() == ipType && net.IP(v.Bytes()).To4() != nil:
			found = append(found, address{v.Bytes(), func(ip net.IP) { v.SetBytes(ip); putBack() }})
		case equalityOf(v.Type()) != nil:
		case kind == reflect.Struct:
			for f, field := range v.Fields() {
				if !c.passesOver(v.Type(), f) {
					walk(exposed(field), putBack)
				}
			}
		case kind == reflect.Interface && !v.IsNil():
			walkCopy(v.Elem(), v.Set, putBack)
		case kind == reflect.Pointer && !v.IsNil():
			c.enter(v, 0, func() { walk(v.Elem(), func() {}) })
		case kind == reflect.Array:
			for _, elem := range v.Seq2() {
				walk(elem, putBack)
			}
		case kind == reflect.Slice && v.Type().Elem().Kind() != reflect.Uint8:
			c.enter(v, v.Len(), func() {
				for _, elem := range v.Seq2() {
					walk(elem, func() {})
				}
			})
		case kind == reflect.Map:
			c.enter(v, 0, func() {
				for _, key := range slices.SortedFunc(v.Seq(), func(a, b reflect.Value) int { return strings.Compare(fmt.Sprint(a), fmt.Sprint(b)) }) {
					walkCopy(v.MapIndex(key), func(elem reflect.Value) { v.SetMapIndex(key, elem) }, func() {})
				}
			})
		}
	}
	walk(v, func() {})
	slices.SortStableFunc(found, func(a, b address) int { return bytes.Compare(a.ip.To4(), b.ip.To4()) })
	return found
}

// enter calls a function unless a value lies within itself. What is merely shared is visited each time, since it comes back as copies.
func (c *comparison) enter(v reflect.Value, length int, within func()) {
	if !c.revisits(v, v, length) {
		within()
		delete(c.seen, visit{v.UnsafePointer(), v.UnsafePointer(), v.Type(), length})
	}
}

// Lengths are written as white space, which JSON passes over.
const (
	beforeLengths = '\r'
	fourBytes     = '\t'
	sixteenBytes  = ' '
)

func lengthsIn(v reflect.Value) (lengths []byte) {
	for _, a := range addressesIn(v) {
		if lengths = append(lengths, sixteenBytes); len(a.ip) == net.IPv4len {
			lengths[len(lengths)-1] = fourBytes
		}
	}
	return lengths
}

// restoreLengths takes one length for all addresses, or one for each. If a later form has made more of them or fewer, they stay as it made them.
func restoreLengths(v reflect.Value, lengths []byte) {
	found := addressesIn(v)
	if len(lengths) != 1 && len(lengths) != len(found) {
		return
	}
	for i, a := range found {
		if short := lengths[i%len(lengths)] == fourBytes; short && len(a.ip) != net.IPv4len {
			a.set(a.ip.To4())
		} else if !short && len(a.ip) == net.IPv4len {
			a.set(a.ip.To16())
		}
	}
}

// Nothing can follow a binary form. So its head is padded, which leaves that number as it is: by one byte if all its
// addresses have 4, and by two if all have 16.
var lengthsByPadding = [][]byte{nil, {fourBytes}, {sixteenBytes}}

// mixedPadding says that the length of each address comes before the form. Cluster version 12 lacks it: see [AsVersion12].
const mixedPadding = 3

// binaryLeaf writes a binary form with the lengths of its addresses.
func (e *encoder) binaryLeaf(form []byte, flags uint64, lengths []byte) {
	distinct := slices.Compact(slices.Clone(lengths))
	padding := slices.IndexFunc(lengthsByPadding, func(l []byte) bool { return bytes.Equal(l, distinct) })
	if padding < 0 {
		padding = mixedPadding
		form = append(appendText(nil, string(lengths)), form...)
	}
	e.uvarint(leafHead(form, flags))
	for range padding {
		e.b[len(e.b)-1] |= 0x80
		e.b = append(e.b, 0)
	}
	e.b = append(e.b, form...)
}

// cutLengths undoes [encoder.binaryLeaf].
func cutLengths(data []byte, padding uint64) (form, lengths []byte) {
	if padding != mixedPadding {
		return data, lengthsByPadding[padding]
	}
	d := decoder{b: data}
	lengths = d.bytes()
	return data[d.at:], lengths
}
