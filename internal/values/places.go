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

// A decimal's text may trim the zeros of 1.50, and its method Equal passes that. What tells the two apart is stored
// after the text, as white space: its binary form if that does, since a library keeps that readable, and otherwise a
// patch of its Go fields. The text alone says what the amount is. A reader passes over what is not for its own type.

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

// patchOwner keeps a patch from a later release's type with other Go fields.
func (n *node) patchOwner() []byte {
	return binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE([]byte(n.leafType().Fields)))
}

// placesOf returns nil unless a word is a number that has not come back from its text just as it was.
func (n *node) placesOf(p unsafe.Pointer, back returned, text []byte) (places []byte) {
	hasForm := n.typ.Kind() == reflect.Struct && hasBinaryMethods(n.typ)
	if n.kind != kindWord || !hasForm && !back.vouched || !number.Match(text) {
		return nil
	}
	if hasForm {
		if form := n.binaryForm(p); form != nil && !bytes.Equal(form, n.binaryForm(back.UnsafePointer())) {
			return asSpaces(form)
		}
	}
	if patch := patchOf(back.Elem(), n.at(p)); patch != nil {
		return asSpaces(append(n.patchOwner(), patch...))
	}
	return nil
}

func asSpaces(data []byte) (text []byte) {
	for _, b := range data {
		text = append(text, spaces[b>>6], spaces[b>>4&3], spaces[b>>2&3], spaces[b&3])
	}
	return text
}

// restorePlaces leaves a word as its text has made it, unless what follows the text gives an equal one.
func (n *node) restorePlaces(text, places []byte, p unsafe.Pointer) {
	defer func() { _ = recover() }()
	data := make([]byte, (len(places)+3)/4)
	for i, space := range places {
		data[i/4] = data[i/4]<<2 | byte(strings.IndexByte(spaces, space))
	}
	// The text comes first, since its unmarshaler may fill a cache that the rest does not know.
	exact := reflect.New(n.typ)
	if n.unmarshal(text, exact.UnsafePointer()) != nil {
		return
	}
	if form, own := bytes.CutPrefix(data, n.binaryOwner()); own {
		reader, reads := exact.Interface().(encoding.BinaryUnmarshaler)
		if !reads || reader.UnmarshalBinary(form) != nil {
			return
		}
	} else if patch, own := bytes.CutPrefix(data, n.patchOwner()); own {
		applyPatch(&decoder{b: patch}, exact.Elem())
	}
	if Equal(n.at(p).Addr().Interface(), exact.Interface()) {
		n.at(p).Set(exact.Elem())
	}
}
