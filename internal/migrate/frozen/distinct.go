package frozen

import (
	"reflect"
	"slices"
)

// Distinct reports whether the JSON of one type can be told from that of another, so that
// [Decode] would not simply read it as that. The ranges of numbers do not count, since they tell only some
// values apart. A pointer that is lost does, since nothing but a conversion can say what its nil becomes. A type that encodes itself is trusted.
func Distinct(written, read reflect.Type) bool {
	return pairs{}.distinct(schemaOf(written).root, schemaOf(read).root)
}

// pairs is those that have been visited, so that recursive types end.
type pairs map[[2]*node]bool

func (seen pairs) distinct(written, read *node) bool {
	if written.typ == read.typ || seen[[2]*node{written, read}] {
		return false
	}
	seen[[2]*node{written, read}] = true
	from, to := written.jsonKind(), read.jsonKind()
	switch {
	case written.form == dropped || read.form == dropped || read.typ == rawType || to == reflect.Interface:
		return false
	case from == reflect.Pointer:
		return !nullable(read.typ) || seen.distinct(written.elem, read)
	case to == reflect.Pointer:
		return seen.distinct(written, read.elem)
	case written.form == opaque || read.form == opaque:
		return true
	case from == reflect.Struct && to == reflect.Struct:
		return slices.ContainsFunc(written.fields, func(f *field) bool {
			other := read.byName[f.name]
			return other == nil && f.form != dropped || other != nil && seen.distinct(f.node, other.node)
		})
	case from == reflect.Struct && to == reflect.Map:
		return slices.ContainsFunc(written.fields, func(f *field) bool { return seen.distinct(f.node, read.elem) })
	case from == to && (from == reflect.Slice || from == reflect.Map):
		return seen.distinct(written.elem, read.elem)
	}
	return from != to
}

// jsonKind is the node's kind, with one kind for all that have the same sort of JSON.
func (n *node) jsonKind() reflect.Kind {
	switch kind := n.typ.Kind(); {
	case n.form == opaque:
		return reflect.Invalid
	case n.form == timestamp || kind == reflect.Slice && n.elem.typ.Kind() == reflect.Uint8:
		return reflect.String
	case kind >= reflect.Int && kind <= reflect.Float64 || n.typ == numberType:
		return reflect.Float64
	case kind == reflect.Array:
		return reflect.Slice
	default:
		return kind
	}
}
