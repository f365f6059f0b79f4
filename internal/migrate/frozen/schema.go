// Package frozen reads the values that were stored before cluster version 11, as JSON or in a state's own binary form. It judges
// each one last time, just as the release of version 10 did. The sweep then rewrites it, and package values takes over.
//
// It is kept so that every old folder and backup opens. Do not tidy it, and add no check to it: a change here changes
// what old values mean. Its comments speak of its writer too. That lies in writer_test.go, for the tests alone,
// and testdata/released.txt holds it to the bytes that the release wrote. No client's JSON comes here any more.
//
// Code of the program's own, such as an unmarshaler, never gets the caller's bytes. So it may keep a slice.
//
// A stored value has a [stamp], which gives its writer's [shape]. Begin with [rules], which says what a reader of
// another shape may do with it, and then [schema.decodeStored]. A type without JSON methods needs little more.
//
// The names of the files give the parts:
//
//	forms            the choice among a type and those that it is converted from
//	changed          which readings may be used: none across a change to a type with marshalers, unless the program says so
//	decode           what the JSON shows by itself, for every value
//	stamp_*          what the writer has recorded, and the rules. Only for stamped values.
//	unstamped        the guess that takes their place for the others
//	shared           the maps that other goroutines may write, which no walk may enter
//	marks*           white space in the JSON that tells text from bytes
//	probe_*          calls of a type's own methods on changed JSON, to tell a stored member from a derived one
//	binary_*         a state in a form of its own, which has digests and no shape
//
// Only types with JSON methods are probed. Their stamped values are too, since two releases may differ in nothing but those methods.
//
// Errors name types and fields, and never quote values.
package frozen

import (
	"reflect"
	"sync"
)

// schema is what is known of one Go type.
type schema struct {
	root *node
	traits
	floats floats

	unwritable error // why JSON cannot hold it at all
	lossy      error // why it would not come back whole; includes unwritable
}

// traits are what a type has somewhere within it. They decide its values' checks.
type traits struct {
	unbounded bool // its depth depends on its value
	times     bool // a time.Time
	dynamic   bool // an interface
	arrays    bool // an array of fixed length
	bytes     bool // a slice of bytes
	custom    bool // code of its own has a say in its JSON
	ambiguous bool // two of its values have the same JSON, as do nil and a pointer to nil
	rounds    bool // a float
	// irregular says that it has something else that [schema.decodePlain] is not trusted with: a
	// map whose keys are not strings, or a tag or a method that encoding/json/v2 reads differently.
	irregular bool
}

func (t traits) plain() bool {
	return !t.custom && !t.dynamic && !t.arrays && !t.rounds && !t.irregular
}

// node describes the JSON of one type. Those of a recursive type form a cycle.
type node struct {
	typ    reflect.Type
	form   form
	elem   *node    // of a pointer, a slice, an array or a map
	fields []*field // of a struct, with those of the structs that it embeds
	byName map[string]*field
	// required counts the fields that are written whatever their values.
	required int
	// unmarshals says that it has an unmarshaler of its own, with or without a marshaler.
	unmarshals bool
	// lends says that some part of it has one, which may keep a slice of its input.
	lends bool
}

// form says where a type's JSON comes from.
type form uint8

const (
	structural form = iota // its kind
	timestamp              // time.Time, which is too common to pay for being opaque
	opaque                 // its own marshaler
	dropped                // nowhere: it is [Dropped]
)

// field is one member of a struct's JSON object.
type field struct {
	*node
	name     string // in JSON
	label    string // in Go, for errors
	index    []int
	optional bool // some values are not written
	omits    bool // its own tag says so, and not only a pointer that it is embedded through
	quoted   bool // it has the option "string"
}

var schemas sync.Map // of *schema, by reflect.Type

func schemaOf(t reflect.Type) *schema {
	s, known := schemas.Load(t)
	if !known {
		s, _ = schemas.LoadOrStore(t, analyse(t))
	}
	return s.(*schema)
}
