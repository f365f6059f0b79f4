package values

import (
	"encoding/json"
	"fmt"
	"net"
	"reflect"
	"unsafe"
)

// A word's JSON is compact, so white space after it can say what its text does not. A release that knows
// no marks passes over it: that reads a short address as a long one, and waits for a plain key, which it would not write again.
const (
	shortIP   = ' '  // a net.IP that has 4 bytes, where its unmarshaler gives 16, or a word with [lengthsIn] before this; it stands for the flag echoes too
	varyingIP = '\n' // such an address, in a text that does not echo
	plainKey  = '\t' // a map's key that is to be read without its methods
)

// cutMark returns 0 if there is none.
func (n *node) cutMark(data []byte) (_ []byte, mark byte) {
	if last := len(data) - 1; n.kind != kindSealed && last >= 0 && (data[last] == shortIP || data[last] == varyingIP || data[last] == plainKey) {
		return data[:last], data[last]
	}
	return data, 0
}

func (n *node) isIP() bool { return n.kind == kindWord && n.core() == reflect.TypeFor[net.IP]() }

// key writes one of a map. JSON takes a key without UnmarshalText as it is, so it may be one that its UnmarshalJSON would change or refuse.
func (e *encoder) key(n *node, p unsafe.Pointer, depth int) {
	if !n.plainKey || n.at(p).IsZero() {
		e.value(n, p, depth)
	} else if _, back, err := n.roundTrip(p); err == nil && back.Elem().Equal(n.at(p)) {
		e.value(n, p, depth)
	} else if v := n.at(p); v.Kind() == reflect.String {
		e.checkText(v.String())
		text, _ := json.Marshal(v.String())
		e.appendLeaf(append(text, plainKey), echoes)
	} else if v.CanInt() {
		e.appendLeaf(fmt.Appendf(nil, "%d%c", v.Int(), plainKey), echoes)
	} else if v.CanUint() {
		e.appendLeaf(fmt.Appendf(nil, "%d%c", v.Uint(), plainKey), echoes)
	} else {
		e.value(n, p, depth) // which says why it cannot be saved
	}
}

// readPlainKey reports whether the node's type takes such a key too, and can hold this one.
func (n *node) readPlainKey(data []byte, p unsafe.Pointer) bool {
	switch v := n.at(p); {
	case !n.plainKey:
		return false
	case v.Kind() == reflect.String:
		return json.Unmarshal(data, (*string)(p)) == nil
	case v.CanInt():
		return (&node{kind: kindInt, size: int(n.stride)}).storeDigits(p, string(data))
	default:
		return v.CanUint() && (&node{kind: kindUint, size: int(n.stride)}).storeDigits(p, string(data))
	}
}
