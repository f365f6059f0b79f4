package clientjson

import (
	"bytes"
	"iter"
	"reflect"

	"github.com/go-json-experiment/json/jsontext"
)

// A typed client does not make its own bytes. After a release that adds a field, or moves one, it writes
// the same message differently. Two bodies are therefore alike if they differ only in the order of a struct's members,
// and in members that one leaves out and the other gives as zero. All else must agree byte for byte.
//
// Nothing is decoded, so none of the program's code runs, and no rounding can make two values one.

// maxAlikeDepth bounds the work, since each level reads all that is beneath it.
const maxAlikeDepth = 16

// Alike reports whether two bodies, which are valid JSON, surely say the same to a message that is read as
// one of some forms. What a body leaves out can decide its form, so no more than one may be possible.
func Alike(forms []reflect.Type, a, b []byte) bool {
	if len(a) > 4*len(b)+4<<10 { // b is the request's, which was admitted by its size, so that must bound the work
		return false
	}
	var possible []*node
	for _, form := range forms {
		if n := schemaOf(form).root; !n.rejects(a) || !n.rejects(b) {
			possible = append(possible, n)
		}
	}
	return len(possible) == 1 && possible[0].alike(a, b, maxAlikeDepth)
}

// transparent reports whether a type's kind says how it is read.
func (n *node) transparent() bool { return n.form == structural && !n.unmarshals }

// rejects reports whether a body surely has a member that the type has no place for.
func (n *node) rejects(body []byte) bool {
	if !n.transparent() || n.typ.Kind() != reflect.Struct {
		return false
	}
	for name := range contentsOf(body, '{') {
		if n.byName[string(name)] == nil && n.folded(string(name)) == nil {
			return true
		}
	}
	return false
}

func (n *node) alike(a, b []byte, depth int) bool {
	switch kind := n.typ.Kind(); {
	case bytes.Equal(a, b):
		return true
	case !n.transparent() || depth == 0:
		return false
	case kind == reflect.Pointer:
		return n.elem.alike(a, b, depth-1)
	case kind == reflect.Struct:
		return n.alikeFields(a, b, depth-1)
	case kind == reflect.Map:
		return n.elem.alikeContents(a, b, '{', depth-1)
	case kind == reflect.Slice || kind == reflect.Array:
		return n.elem.alikeContents(a, b, '[', depth-1)
	}
	return false
}

// alikeContents compares the elements of two lists or maps, which are of this type, in their order.
func (n *node) alikeContents(a, b []byte, open jsontext.Kind, depth int) bool {
	if jsontext.Value(a).Kind() != open || jsontext.Value(b).Kind() != open {
		return false
	}
	others := readContents(b)
	for key, value := range contentsOf(a, open) {
		if otherKey, other := others.next(); other == nil || !bytes.Equal(key, otherKey) || !n.alike(value, other, depth) {
			return false
		}
	}
	_, surplus := others.next()
	return surplus == nil
}

func (n *node) alikeFields(a, b []byte, depth int) bool {
	ones, others := n.membersOf(a), n.membersOf(b)
	if ones == nil || others == nil {
		return false
	}
	for f, one := range ones {
		if other, both := others[f]; both && !f.alike(one, other, depth) || !both && !n.mayLeaveOut(f, one, depth) {
			return false
		}
		delete(others, f)
	}
	for f, other := range others {
		if !n.mayLeaveOut(f, other, depth) {
			return false
		}
	}
	return true
}

// membersOf returns nil for anything but an object that names only the struct's fields, exactly and once each.
func (n *node) membersOf(object []byte) map[*field][]byte {
	if jsontext.Value(object).Kind() != '{' {
		return nil
	}
	members := map[*field][]byte{}
	for name, value := range contentsOf(object, '{') {
		f := n.byName[string(name)]
		if f == nil || members[f] != nil {
			return nil
		}
		members[f] = value
	}
	return members
}

// mayLeaveOut reports whether a struct is read the same with a member as without it.
// It is not if the field is embedded through a pointer, which any member sets.
func (n *node) mayLeaveOut(f *field, value []byte, depth int) bool {
	for i := 1; i < len(f.index); i++ {
		if n.typ.FieldByIndex(f.index[:i]).Type.Kind() == reflect.Pointer {
			return false
		}
	}
	if f.quoted && takesQuotes(f.typ) {
		value = unquoteIfText(value)
	}
	return f.isZero(value, depth)
}

// unquoteIfText returns nil for JSON that is no string.
func unquoteIfText(value []byte) []byte {
	if value[0] != '"' {
		return nil
	}
	return unquoteName(value)
}

// isZero reports whether some JSON is what the type's zero value is written as, and is read as that.
func (n *node) isZero(value []byte, depth int) bool {
	switch kind := n.typ.Kind(); {
	case n.form == timestamp:
		return string(value) == `"0001-01-01T00:00:00Z"`
	case !n.transparent() || n.typ == numberType || depth == 0:
		return false
	case nullable(n.typ):
		return string(value) == "null"
	case kind == reflect.Struct:
		return n.alikeFields(value, []byte("{}"), depth-1)
	case kind == reflect.Array:
		count := 0
		for _, element := range contentsOf(value, '[') {
			if count++; !n.elem.isZero(element, depth-1) {
				return false
			}
		}
		return count > 0 && count == n.typ.Len()
	case kind == reflect.String:
		return string(value) == `""`
	case kind == reflect.Bool:
		return string(value) == "false"
	}
	return string(value) == "0"
}

// contentsOf yields the members of an object, or the elements of an array, if the JSON opens in that way.
func contentsOf(data []byte, open jsontext.Kind) iter.Seq2[[]byte, []byte] {
	return func(yield func(name, value []byte) bool) {
		if jsontext.Value(data).Kind() != open {
			return
		}
		for contents := readContents(data); ; {
			if name, value := contents.next(); value == nil || !yield(name, value) {
				return
			}
		}
	}
}

// contents reads what is directly within an object or an array.
type contents struct {
	data  []byte
	dec   *jsontext.Decoder
	named bool
}

func readContents(data []byte) contents {
	dec := jsontext.NewDecoder(bytes.NewBuffer(data), syntaxOnly...)
	open, _ := dec.ReadToken()
	return contents{data, dec, open.Kind() == '{'}
}

// next returns a nil value at the end.
func (c contents) next() (name, value []byte) {
	if c.named {
		if name = c.value(); name == nil {
			return nil, nil
		}
		name = unquoteName(name)
	}
	return name, c.value()
}

// value returns a part of the data, which unlike the decoder's own result stays valid.
func (c contents) value() []byte {
	if next := c.dec.PeekKind(); next == '}' || next == ']' {
		return nil
	}
	value, err := c.dec.ReadValue()
	if err != nil {
		return nil
	}
	end := int(c.dec.InputOffset())
	return c.data[end-len(value) : end]
}
