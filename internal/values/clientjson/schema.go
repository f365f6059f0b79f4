// Package clientjson moves a program's values to and from the JSON that clients send and get, and returns an error
// wherever encoding/json would silently lose something. How values are stored is no concern of it: see package values.
//
//   - At start-up, [Check] refuses what a type shows, such as an unexported field.
//   - [Show] and [EncodeRequest] refuse what only a value shows, such as invalid UTF-8.
//   - [DecodeRequest] refuses a body that has a part with no place in its type, and [DecodeKnown] drops that part.
//   - [DecodeResponse] refuses an answer that its type would show wrongly.
//
// Each type is analysed once, and its values get only the checks that it calls for. A type without JSON methods needs only
// decode.go, and the simplest only direct*. One that reads itself is judged by what it writes again, and where that differs, by calls of its methods on
// changed JSON (probe_*). It never gets the caller's bytes, so it may keep a slice. The files body_* bound what a body can cost.
//
// Errors name types and fields, and never quote values.
package clientjson

import (
	"reflect"
	"sync"
)

// schema is what is known of one Go type.
type schema struct {
	root *node
	traits
	floats  floats
	direct  bool // see direct.go
	lenient bool // see lenient.go
	maps    bool // it has one
	element int  // the size of the largest thing that a slice, a map or a pointer holds in it

	unwritable error // why JSON cannot hold it at all
	lossy      error // why it would not come back whole; includes unwritable
	unreadable error // why JSON can show it, and not fill it
	unshown    error // why a reader would get a zero for something that is stored
}

// traits are what a type has somewhere within it. They decide its values' checks.
type traits struct {
	unbounded bool // its depth depends on its value
	times     bool // a time.Time
	dynamic   bool // an interface
	arrays    bool // an array of fixed length
	custom    bool // code of its own has a say in its JSON
	ambiguous bool // two of its values have the same JSON, as do nil and a pointer to nil
	hides     bool // a stored field that JSON passes over
	rounds    bool // a float
	// irregular says that it has something else that [schema.decodePlain] is not trusted with: a
	// map whose keys are not strings, or a tag or a method that encoding/json/v2 reads differently.
	irregular bool
}

func (t traits) needsRoundTrip() bool { return t.custom || t.dynamic || t.ambiguous || t.hides }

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
	dropped                // nowhere: it is [values.Dropped]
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
	number   int  // among its struct's fields

	omitsZero, omitsEmpty bool // its options
}

var schemas sync.Map // of *schema, by reflect.Type

func schemaOf(t reflect.Type) *schema {
	s, known := schemas.Load(t)
	if !known {
		s, _ = schemas.LoadOrStore(t, analyse(t))
	}
	return s.(*schema)
}

// Check reports a part of t that would not survive a trip through JSON, whatever its value.
func Check(t reflect.Type) error { return schemaOf(t).lossy }

// CheckReadable reports a part of t that JSON can show, and cannot fill.
func CheckReadable(t reflect.Type) error { return schemaOf(t).unreadable }
