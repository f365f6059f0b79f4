package values

import (
	"encoding"
	"encoding/json"
	"reflect"
)

// EnumZero is what an enum's 0 means. JSON may leave that out, and another release may have renumbered it.
type EnumZero struct {
	Name  string `json:"name,omitempty"`  // as JSON, or empty if it has none
	Unset bool   `json:"unset,omitempty"` // it has no name, or one that is declared to mean that
}

// Means reports whether two zeros stand for the same value.
func (z EnumZero) Means(other EnumZero) bool { return z.Name == other.Name || z.Unset && other.Unset }

// ZeroOfEnum runs a type's methods on its zero. It returns nil for a type that is no enum with names.
func ZeroOfEnum(t reflect.Type) *EnumZero {
	n, methods, zero := &node{kind: kindWord, layout: layout{typ: t, stride: t.Size()}}, reflect.PointerTo(t), reflect.New(t).UnsafePointer()
	writesText := methods.Implements(reflect.TypeFor[encoding.TextMarshaler]())
	if !n.isEnum() || !writesText && !methods.Implements(reflect.TypeFor[json.Marshaler]()) {
		return nil
	} else if !n.namesZero() {
		if !writesText && t.Kind() == reflect.Struct { // it may be written as an object
			return nil
		}
		return &EnumZero{Unset: true}
	}
	text, _, err := n.roundTripOfZero(zero)
	if err != nil || text[0] != '"' || n.varies(text, zero) {
		return nil
	}
	return &EnumZero{Name: string(text), Unset: n.zeroMeansUnset()}
}

// Renumbered reports whether a reader's enum, whose 0 this is, has another value there than a writer's.
// One type may spell its 0 in two ways, as by the local time zone, so it is asked to read the writer's.
func (z EnumZero) Renumbered(reader reflect.Type, writer EnumZero) bool {
	return !z.Means(writer) && !readsAsZero(reader, writer.Name)
}

// readsAsZero is false for a type that takes any name, of which that proves nothing.
func readsAsZero(t reflect.Type, name string) bool {
	defer func() { _ = recover() }()
	read := reflect.New(t)
	if json.Unmarshal([]byte(name), read.Interface()) != nil || !read.Elem().IsZero() {
		return false
	}
	return json.Unmarshal([]byte(`"no such name"`), read.Interface()) != nil
}
