package values

import (
	"bytes"
	"encoding"
	"encoding/binary"
	"hash/crc32"
	"reflect"
	"regexp"
	"strings"
	"unsafe"
)

// A decimal's text may trim the zeros of 1.50, and its method Equal passes that. If it has a binary form that tells the
// two apart, that is stored after the text, as white space. The text alone says what the amount is.

// number matches only a text that hides nothing, so that no cipher's contents are stored beside it.
var number = regexp.MustCompile(`^"?-?[0-9]+(\.[0-9]+)?([eE][-+]?[0-9]+)?"?$`)

// spaces stand for two bits each.
const spaces = " \t\n\r"

// binaryForm returns nil if the method fails. It is not the one that the type is stored by, so that fails no turn.
func (n *node) binaryForm(p unsafe.Pointer) []byte {
	defer func() { _ = recover() }()
	data, err := reflect.NewAt(n.typ, p).Interface().(encoding.BinaryMarshaler).MarshalBinary()
	if err != nil {
		return nil
	}
	return append(n.binaryOwner(), data...)
}

// binaryOwner keeps the bytes from a later release's other type.
func (n *node) binaryOwner() []byte {
	return binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE([]byte(n.typ.PkgPath()+"."+n.typ.Name())))
}

// placesOf returns nil unless a word is a number that has come back from its text with another binary form.
func (n *node) placesOf(p, back unsafe.Pointer, text []byte) (places []byte) {
	if n.kind != kindWord || n.typ.Kind() != reflect.Struct || !hasBinaryMethods(n.typ) || !number.Match(text) {
		return nil
	} else if form := n.binaryForm(p); !bytes.Equal(form, n.binaryForm(back)) {
		for _, b := range form {
			places = append(places, spaces[b>>6], spaces[b>>4&3], spaces[b>>2&3], spaces[b&3])
		}
	}
	return places
}

// restorePlaces leaves a word as its text has made it, unless the binary form gives an equal one.
func (n *node) restorePlaces(text, places []byte, p unsafe.Pointer) {
	defer func() { _ = recover() }()
	form := make([]byte, (len(places)+3)/4)
	for i, space := range places {
		form[i/4] = form[i/4]<<2 | byte(strings.IndexByte(spaces, space))
	}
	form, own := bytes.CutPrefix(form, n.binaryOwner())
	exact := reflect.New(n.typ)
	reader, reads := exact.Interface().(encoding.BinaryUnmarshaler)
	// The text comes first, since its unmarshaler may fill a cache that the other does not know.
	if own && reads && n.unmarshal(text, exact.UnsafePointer()) == nil && reader.UnmarshalBinary(form) == nil && Equal(n.at(p).Addr().Interface(), reader) {
		n.at(p).Set(exact.Elem())
	}
}
