package values

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
)

// Digest is the fingerprint of a decoded message. Receipts keep it, so it is part of the disk format.
//
// It does not depend on the order of fields, on those that are zero and no enums, on the types of numbers, on a pointer to what is not zero,
// or on a string's marshalers. Nor does it on the white space, the escapes and the order of keys within raw JSON.
// It fails for a message that could not be saved, that has a value in a field which is not stored, or a word that is written differently each time.
func (c *Codec) Digest(pointer any) (digest [16]byte, err error) {
	err = c.encode(pointer, encoder{whole: true}, func(e *encoder) { digest = c.digest(e.b) })
	return digest, err
}

func (c *Codec) digest(fields []byte) [16]byte {
	sum := sha256.Sum256((&decoder{b: fields}).canonical(fields[len(fields):], c.forms[0].node)) // in the encoder's spare room
	return [16]byte(sum[:])
}

// canonical appends a value in a form of which none is the beginning of another of its type.
func (d *decoder) canonical(b []byte, n *node) []byte {
	if n.kind == kindPointer {
		if d.uvarint() == 0 {
			return append(b, 0)
		}
		return d.canonical(b, n.elem)
	}
	b = append(b, 1)
	switch n.kind {
	case kindText:
		text := d.bytes()
		return append(binary.AppendUvarint(b, uint64(len(text))), text...)
	case kindInt:
		at := len(b)
		b = strconv.AppendInt(append(b, 0), d.varint(), 10)
		b[at] = byte(len(b) - at - 1)
		return b
	case kindUint, kindFloat:
		return appendText(b, d.digits(n))
	case kindRaw, kindAny:
		return appendText(b, canonicalJSON(d.optional()))
	case kindWord:
		data, _ := d.leaf()
		if text := ""; n.isString() && (data == nil || json.Unmarshal(data, &text) == nil) {
			return appendText(b, text)
		}
		return appendText(append(b, 0x80, 0), string(data)) // no text's length is spelled so
	case kindList, kindArray, kindMap:
		return d.canonicalElements(b, n)
	case kindStruct:
		return d.canonicalFields(b, n)
	}
	at := d.at
	d.skip(n)
	return append(b, d.b[at:d.at]...)
}

func (d *decoder) canonicalElements(b []byte, n *node) []byte {
	count := n.size
	if n.kind != kindArray || count == 0 {
		count = max(d.count(), 0)
	}
	b = binary.AppendUvarint(b, uint64(count))
	if n.kind != kindMap {
		for range count {
			b = d.canonical(b, n.elem)
		}
		return b
	}
	entries := make([][]byte, count)
	for i := range entries {
		entries[i] = d.canonical(d.canonical(nil, n.key), n.elem)
	}
	slices.SortFunc(entries, bytes.Compare)
	return append(b, slices.Concat(entries...)...)
}

func (d *decoder) canonicalFields(b []byte, n *node) []byte {
	type member struct {
		*field
		at int
	}
	members, present := make([]member, 0, 16), d.bitmap(n)
	for i := range n.fields {
		if f, at := &n.fields[i], d.at; present.has(i) && !d.skipUngiven(f.node) {
			members = append(members, member{f, at})
		}
	}
	end := d.at
	slices.SortFunc(members, func(x, y member) int { return strings.Compare(x.name, y.name) })
	for _, m := range members {
		d.at = m.at
		b = d.canonical(appendText(b, m.name), m.node)
	}
	d.at = end
	return append(b, 0)
}

// skipUngiven is [decoder.skip], and also takes for zero what a client writes for a field that it has just gained and does not set.
func (d *decoder) skipUngiven(n *node) bool {
	switch {
	case n.embedded != nil:
		return d.uvarint() == 0 || d.skipUngiven(n.elem)
	case n.kind == kindDigits:
		digits := d.bytes()
		return len(digits) == 0 || string(digits) == "0"
	case n.kind == kindRaw:
		raw := d.optional()
		return raw == nil || string(raw) == "null"
	case n.kind == kindWord && n.typ.Kind() < reflect.Array:
		// A number that has names may be renumbered, so its zero is one value in this release, and another in the next.
		data, _ := d.leaf()
		return data == nil
	case n.kind == kindList || n.kind == kindMap:
		empty := (&decoder{b: d.b, at: d.at}).count() <= 0
		return d.skip(n) || empty
	case n.kind == kindArray && n.size > 0 && !n.elem.isByte():
		blank := true
		for range n.size {
			blank = d.skipUngiven(n.elem) && blank
		}
		return blank
	case n.kind == kindStruct:
		blank, present := true, d.bitmap(n)
		for i, f := range n.fields {
			if present.has(i) {
				blank = d.skipUngiven(f.node) && blank
			}
		}
		return blank
	}
	return d.skip(n)
}

// canonicalJSON leaves numbers as they are spelled, since to read them might round two to one. It leaves alone what has a key twice.
func canonicalJSON(data []byte) string {
	v := jsontext.Value(bytes.Clone(data))
	if v.Format(jsontext.ReorderRawObjects(true)) != nil {
		return string(data)
	}
	return string(v)
}
