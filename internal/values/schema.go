package values

import (
	"encoding/binary"
	"fmt"
	"reflect"
	"slices"
	"strings"
)

// kind is part of the disk format.
type kind uint8

const (
	kindBool kind = iota + 1
	kindInt
	kindUint
	kindFloat
	kindText
	kindDigits // json.Number
	kindRaw    // json.RawMessage
	kindTime
	kindBigFloat
	kindAny
	kindWord
	kindSealed
	kindDropped
	kindPointer // from here on, a kind has others within it
	kindList
	kindArray
	kindMap
	kindStruct
	kindRepeat // only in the stored form: the number of a node that has been given already
)

var kindNames = strings.Split("?,bool,int,uint,float,string,json.Number,json.RawMessage,time,big.Float,any,word,ByMethods,Dropped,pointer,list,array,map,struct", ",")

// node says how a value is laid out. Those of a recursive type form a cycle. Its stored form names no Go type or package.
type node struct {
	kind kind
	// size is a number's bytes or an array's length. It is 1 for a word that is a Go string, and for a sealed type whose form is binary.
	size      int
	key, elem *node
	fields    []field
	// A sealed type has the name of its form, a hash of its Go fields, and the names of the earlier forms that it reads.
	form, outline string
	reads         []string

	layout // zero in a node that was parsed
}

// layout ties a node to memory.
type layout struct {
	typ    reflect.Type
	stride uintptr // the size of typ
	// kinds has the types that an interface may hold, one for each of the fields that it is stored as.
	kinds []reflect.Type
	// embedded is set for a field of a struct that is embedded by pointer. Such a field is stored as a pointer, which is nil if that one is.
	embedded *route
	// hollow has the pointers that a struct embeds, and that have no field of their own to show that they are not nil.
	hollow []hollow
	// unstored has the fields of a struct that are not stored, though a client may be able to set them.
	unstored []part
	// loaders has the structs with a method Loaded that a struct embeds, and whose fields count as its own. The innermost come first.
	loaders []part
	// loaded says that the type has a method Loaded, and loads that it or something within it has.
	loaded, loads bool
	// readKey reads a map's key back, unless that surely gives the same one.
	readKey op
	// plainKey says of a word that JSON passes over its methods where it is a map's key.
	plainKey bool
	// leafType is that of a word or a sealed type. It is found once.
	leafType func() LeafType
	// rejectsZero says, of an enum, that its 0 has no JSON. It is found once.
	rejectsZero func() bool
}

type field struct {
	*node
	name  string
	omits bool // its zero means "not given"

	offset     uintptr
	omitsEmpty bool
	hidden     bool // from JSON
}

// part is something that lies within a struct.
type part struct {
	route
	typ reflect.Type
}

type hollow struct {
	route
	from, to int // its fields
}

func (n *node) isNumber() bool  { return n.isInteger() || n.kind == kindFloat }
func (n *node) isInteger() bool { return n.kind == kindInt || n.kind == kindUint }
func (n *node) isByte() bool    { return n.kind == kindUint && n.size == 1 }
func (n *node) isString() bool  { return n.kind == kindText || n.kind == kindWord && n.size == 1 }

func (n *node) find(name string) int {
	return slices.IndexFunc(n.fields, func(f field) bool { return f.name == name })
}

// String names the node's kind.
func (n *node) String() string {
	switch {
	case n.isNumber():
		return fmt.Sprint(kindNames[n.kind], 8*n.size)
	case n.kind == kindArray:
		return fmt.Sprint("array of ", n.size)
	case n.kind == kindWord && n.size == 1:
		return "string with marshalers"
	case n.kind == kindWord:
		return "type with marshalers"
	case n.kind == kindSealed && n.size == 1:
		return "binary ByMethods"
	}
	return kindNames[n.kind]
}

func appendText(b []byte, s string) []byte {
	return append(binary.AppendUvarint(b, uint64(len(s))), s...)
}

// bytes is the node's stored form. It does not depend on which of its parts are of one Go type, but for those in a cycle.
func (n *node) bytes() []byte {
	w := treeWriter{given: map[string]int{}, open: map[*node]int{}, done: map[*node]int{}}
	w.write(n)
	return w.b
}

// treeWriter numbers the nodes that have others within them, in the order in which it begins them.
type treeWriter struct {
	b          []byte
	count      int
	open, done map[*node]int
	given      map[string]int // by their contents
}

// write returns what identifies the node's contents.
func (w *treeWriter) write(n *node) string {
	repeat := func(number int) string {
		w.b = binary.AppendUvarint(append(w.b, byte(kindRepeat)), uint64(number))
		return fmt.Sprint("\x00", number, ";")
	}
	if number, ok := w.open[n]; ok {
		return repeat(number)
	} else if number, ok := w.done[n]; ok {
		return repeat(number)
	}
	start := len(w.b)
	w.b = binary.AppendUvarint(w.b, uint64(n.size)<<5|uint64(n.kind))
	if n.kind == kindSealed {
		w.b = binary.AppendUvarint(appendText(appendText(w.b, n.form), n.outline), uint64(len(n.reads)))
		for _, form := range n.reads {
			w.b = appendText(w.b, form)
		}
	}
	contents := string(w.b[start:])
	if n.kind < kindPointer {
		return contents
	}
	number := w.count
	w.open[n], w.count = number, number+1
	if n.kind == kindMap {
		contents += w.write(n.key)
	}
	if n.kind != kindStruct {
		contents += w.write(n.elem)
	} else {
		w.b = binary.AppendUvarint(w.b, uint64(len(n.fields)))
	}
	for _, f := range n.fields {
		head, at := uint64(len(f.name))<<1, len(w.b)
		if f.omits {
			head++
		}
		w.b = append(binary.AppendUvarint(w.b, head), f.name...)
		contents += string(w.b[at:])
		contents += w.write(f.node)
	}
	delete(w.open, n)
	// A type that is defined as a recursive one has the contents of a node within itself, which it cannot refer to.
	if first, ok := w.given[contents]; ok && first < number { // then all within it were repeats too, and took no number
		w.b, w.count, w.done[n] = w.b[:start], number, first
		return repeat(first)
	}
	w.given[contents], w.done[n] = number, number
	return fmt.Sprint("\x00", number, ";")
}

// maxArray bounds the length of an array, and the count of anything in a schema.
const maxArray = 1 << 24

func parseTree(b []byte) *node {
	d := &decoder{b: b}
	root := d.node(new([]*node))
	d.end()
	return root
}

func (d *decoder) node(given *[]*node) *node {
	d.enter()
	defer d.leave()
	head := d.uvarint()
	n := &node{kind: kind(head & 31), size: int(head >> 5)}
	switch {
	case n.kind == kindRepeat:
		i := d.uvarint()
		d.check(i < uint64(len(*given)))
		return (*given)[i]
	case n.isNumber():
		d.check(n.size == 8 || n.size == 4 || n.kind != kindFloat && (n.size == 2 || n.size == 1))
	case n.kind >= kindPointer:
		*given = append(*given, n)
	}
	d.check(n.kind > 0 && n.kind < kindRepeat && head>>5 <= maxArray)
	switch n.kind {
	case kindSealed:
		n.form, n.outline = string(d.bytes()), string(d.bytes())
		for range d.uvarint() {
			n.reads = append(n.reads, string(d.bytes()))
		}
	case kindMap:
		n.key = d.node(given)
		fallthrough
	case kindPointer, kindList, kindArray:
		n.elem = d.node(given)
	case kindStruct:
		for range d.uvarint() {
			head := d.uvarint()
			name := string(d.take(head >> 1))
			d.check(n.find(name) < 0)
			n.fields = append(n.fields, field{name: name, omits: head&1 != 0})
			n.fields[len(n.fields)-1].node = d.node(given)
		}
	}
	return n
}

// schema is what a stored value says of its writer:
//
//	format | flags | for the type, and then for each that it is converted from, earliest first: length (uvarint), tree
type schema struct {
	forms []form
	// blind says that the writer did not know its reader's conversions, and so has not listed them.
	blind bool
}

// form is one type's tree.
type form struct {
	*node
	stored []byte
}

func (f form) is(other form) bool { return slices.Equal(f.stored, other.stored) }

const schemaFormat = 1

func (s schema) bytes() []byte {
	b := []byte{schemaFormat, 0}
	if s.blind {
		b[1] = 1
	}
	for _, f := range s.forms {
		b = appendText(b, string(f.stored))
	}
	return b
}

func parseSchema(b []byte) (s schema, err error) {
	defer catch(&err)
	d := &decoder{b: b}
	head := d.take(2)
	d.check(head[0] == schemaFormat && head[1] <= 1)
	for s.blind = head[1] == 1; len(s.forms) == 0 || d.at < len(b); {
		stored := slices.Clone(d.bytes())
		s.forms = append(s.forms, form{parseTree(stored), stored})
	}
	return s, nil
}

// Describe returns a schema as text for a person, on one line.
func Describe(stored []byte) string {
	s, err := parseSchema(stored)
	if err != nil {
		return err.Error()
	}
	var text strings.Builder
	for i, f := range s.forms {
		if i > 0 {
			text.WriteString(", converted from ")
		}
		f.print(&text, "the whole", "", map[*node]string{})
	}
	return text.String()
}

func (n *node) print(text *strings.Builder, name, path string, given map[*node]string) {
	if first, ok := given[n]; ok {
		fmt.Fprintf(text, "(as %s)", first)
		return
	}
	switch n.kind {
	case kindSealed:
		fmt.Fprintf(text, "%v %q with fields %x", n, n.form, n.outline)
		return
	case kindPointer:
		text.WriteString("*")
	case kindList:
		text.WriteString("[]")
	case kindArray:
		fmt.Fprintf(text, "[%d]", n.size)
	case kindMap:
		text.WriteString("map[")
		n.key.print(text, name, path, given)
		text.WriteString("]")
	case kindStruct:
		given[n] = name
		text.WriteString("{")
		for i, f := range n.fields {
			if i > 0 {
				text.WriteString(", ")
			}
			if text.WriteString(f.name); f.omits {
				text.WriteString("?")
			}
			text.WriteString(" ")
			f.print(text, path+f.name, path+f.name+".", given)
		}
		text.WriteString("}")
		return
	default:
		text.WriteString(n.String())
		return
	}
	given[n] = name // only while it is open, since it is short
	n.elem.print(text, name, path, given)
	delete(given, n)
}
