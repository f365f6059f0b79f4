package clientjson

import (
	"bytes"
	"encoding/json"
	"reflect"
	"slices"
	"sync"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/keelhaul/keelhaul/internal/values"
)

// A node takes a member that is left out for its own 0, and its release may have renumbered an enum. So a body names
// each 0 that has a name, whatever its field's tag says.

// zeroNaming is what that needs to know of a type with methods.
type zeroNaming struct {
	name   []byte // of an enum's 0
	within bool   // it is such an enum, or has one somewhere
	bare   *node  // its JSON if it had no methods, for a struct, a list or a map that has one
	wraps  *node  // what such a struct may write in its own place, as a Null[T] does
}

var zeroNamings sync.Map // of zeroNaming, by reflect.Type

func zeroName(t reflect.Type) []byte {
	if zero := values.ZeroOfEnum(t); zero != nil && !zero.Unset {
		return []byte(zero.Name)
	}
	return nil
}

func hasZeroNames(t reflect.Type) bool {
	return anyTypeIn(t, map[reflect.Type]bool{}, func(t reflect.Type) bool { return zeroName(t) != nil })
}

// wrapped is a struct's field that has such enums, if it has only one.
func (a *analysis) wrapped(t reflect.Type) *node {
	fields := slices.DeleteFunc(slices.Collect(t.Fields()), func(f reflect.StructField) bool { return !hasZeroNames(f.Type) })
	if len(fields) != 1 {
		return nil
	}
	inner := a.node(placed{Type: pointee(fields[0].Type)}, fields[0].Name)
	if inner.typ != fields[0].Type && (!inner.isPlain() || inner.typ.Kind() == reflect.Pointer) { // it may lead back to t, with the same JSON
		return nil
	}
	return inner
}

func zeroNamingOf(t reflect.Type) zeroNaming {
	if z, known := zeroNamings.Load(t); known {
		return z.(zeroNaming)
	}
	z := zeroNaming{name: zeroName(t)}
	z.within = hasZeroNames(t)
	if z.within && z.name == nil && t.Kind() != reflect.Pointer {
		a := analysis{nodes: map[placed]*node{}, open: map[*node]bool{}}
		z.bare = &node{typ: t, byName: map[string]*field{}}
		if t.Kind() == reflect.Struct {
			a.addFields(z.bare, embedding{placed: placed{Type: t}}, t.String())
			z.wraps = a.wrapped(t)
		} else {
			z.bare.elem = a.node(placed{Type: t.Elem()}, t.String())
		}
	}
	zeroNamings.Store(t, z)
	return z
}

// nameZeros adds the names to some JSON that a node's type has written.
func nameZeros(n *node, data []byte) []byte {
	z := zeroNamingOf(n.typ)
	switch {
	case !z.within || z.name != nil:
		return data
	case n.typ.Kind() == reflect.Pointer:
		return nameZeros(n.elem, data)
	case n.isPlain():
		return nameZerosWithin(n, data)
	}
	if z.wraps != nil && !hasFieldOf(z.bare, data) {
		if named := ifReadAlike(n.typ, data, nameZeros(z.wraps, data)); len(named) > len(data) {
			return named
		}
	}
	return ifReadAlike(n.typ, data, nameZerosWithin(z.bare, data))
}

func hasFieldOf(object *node, data []byte) bool {
	var members map[string]json.RawMessage
	return json.Unmarshal(data, &members) == nil && slices.ContainsFunc(object.fields, func(f *field) bool { return members[f.name] != nil })
}

func (n *node) isPlain() bool { return n.form == structural && !n.unmarshals }

// ifReadAlike returns the JSON with names if a type takes that for the same value, and else that without. Its methods need not go by its fields.
func ifReadAlike(t reflect.Type, data, named []byte) []byte {
	if bytes.Equal(named, data) || !readsAlike(t, data, named) {
		return data
	}
	return named
}

func readsAlike(t reflect.Type, data, named []byte) bool {
	defer func() { _ = recover() }()
	plain, read := reflect.New(t).Interface(), reflect.New(t).Interface()
	return json.Unmarshal(bytes.Clone(data), plain) == nil && DecodeRequest(named, read) == nil && values.CheckSent(plain, read) == nil
}

func nameZerosWithin(n *node, data []byte) []byte {
	dec := jsontext.NewDecoder(bytes.NewBuffer(data), syntaxOnly...)
	open, _ := dec.ReadToken() // it is valid JSON
	isObject := open.Kind() == '{'
	if !isObject && (open.Kind() != '[' || n.elem == nil) {
		return data
	}
	var (
		out    []byte
		copied int
		given  []*field
	)
	for dec.PeekKind() != '}' && dec.PeekKind() != ']' {
		inner := n.elem
		if isObject {
			name, _ := dec.ReadToken()
			if f := n.byName[name.String()]; f != nil {
				inner, given = f.node, append(given, f)
			}
		}
		value, err := dec.ReadValue()
		if err != nil {
			return data
		}
		end := int(dec.InputOffset())
		if start := end - len(value); inner != nil {
			out, copied = append(append(out, data[copied:start]...), nameZeros(inner, data[start:end])...), end
		}
	}
	out = append(out, data[copied:len(data)-1]...)
	for _, f := range n.fields {
		if slices.Contains(given, f) || mayBeBehindNil(n.typ, f, given) {
			continue
		} else if zero := namedZero(f.node); zero != nil {
			if len(out) > 1 {
				out = append(out, ',')
			}
			out, _ = jsontext.AppendQuote(out, f.name)
			out = append(append(out, ':'), zero...)
		}
	}
	return append(out, data[len(data)-1])
}

// mayBeBehindNil reports whether a field is embedded through a pointer that no given field is. To name it would make that.
func mayBeBehindNil(owner reflect.Type, f *field, given []*field) bool {
	for depth := len(f.index) - 1; depth > 0; depth-- {
		if way := f.index[:depth]; owner.FieldByIndex(way).Type.Kind() == reflect.Pointer {
			return !slices.ContainsFunc(given, func(g *field) bool { return len(g.index) > depth && slices.Equal(g.index[:depth], way) })
		}
	}
	return false
}

// namedZero is the least JSON that names all those within a zero value, or nil if it has none.
func namedZero(n *node) []byte {
	z := zeroNamingOf(n.typ)
	switch kind := n.typ.Kind(); {
	case !z.within || z.name != nil:
		return z.name
	case kind == reflect.Struct:
		empty := []byte("{}")
		named := nameZerosWithin(z.bare, empty)
		if !n.isPlain() {
			named = ifReadAlike(n.typ, empty, named)
		}
		if len(named) > len(empty) {
			return named
		}
	case kind == reflect.Array && n.form == structural && n.typ.Len() > 0:
		if one := namedZero(n.elem); one != nil {
			return slices.Concat([]byte("["), bytes.Join(slices.Repeat([][]byte{one}, n.typ.Len()), []byte(",")), []byte("]"))
		}
	}
	return nil
}
