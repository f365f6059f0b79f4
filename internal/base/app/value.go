package app

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// A stored value says how it was written, so that no release has to guess. This frame is part of the disk format:
//
//	length of the JSON (uvarint) | JSON | fields | schema | length of the schema (4) | wholeMagic
//
// Package values writes and reads the fields and the schema. Only a message has JSON, which nothing decodes: the
// history shows it, and calls' keys are made from it. A parted value has a reference in its schema's place, and partedMagic.
//
// No magic is UTF-8, so no JSON or text ends in one.
const (
	wholeMagic   = "\xffkh\x03"
	partedMagic  = "\xffkh\x04"
	valueTrailer = 4 + len(wholeMagic)
)

// Value is the parts of a stored value.
type Value struct{ JSON, Fields, Schema []byte }

// Bytes puts the parts in their frame.
func (v Value) Bytes() []byte {
	data := make([]byte, 0, binary.MaxVarintLen32+len(v.JSON)+len(v.Fields)+len(v.Schema)+valueTrailer)
	data = append(append(binary.AppendUvarint(data, uint64(len(v.JSON))), v.JSON...), v.Fields...)
	return appendTail(data, v.Schema, wholeMagic)
}

// CutValue undoes [Value.Bytes]. It fails for a value that is old or parted.
func CutValue(data []byte) (Value, bool) { return cutValue(data, wholeMagic) }

// IsOld reports whether a value was written before cluster version 11, and so is for package frozen to read.
func IsOld(data []byte) bool {
	return len(data) > 0 && !bytes.HasSuffix(data, []byte(wholeMagic)) && !bytes.HasSuffix(data, []byte(partedMagic))
}

// SchemaOf returns the schema within a value, or nil if that is old or parted.
func SchemaOf(data []byte) []byte {
	v, _ := CutValue(data)
	return v.Schema
}

// Part returns a copy of a value, which must have its schema, with a reference in the place of that.
func Part(data, ref []byte) []byte { return replaceTail(data, SchemaOf(data), ref, partedMagic) }

// RefOf returns the reference within a parted value, or nil for any other.
func RefOf(data []byte) []byte {
	v, _ := cutValue(data, partedMagic)
	return v.Schema
}

// Join undoes [Part].
func Join(parted, schema []byte) []byte {
	return replaceTail(parted, RefOf(parted), schema, wholeMagic)
}

func cutValue(data []byte, magic string) (Value, bool) {
	end := len(data) - valueTrailer
	if end < 0 || string(data[end+4:]) != magic {
		return Value{}, false
	}
	tail := uint64(binary.BigEndian.Uint32(data[end:]))
	size, n := binary.Uvarint(data[:end])
	if n <= 0 || tail == 0 || size > uint64(end-n) || tail > uint64(end-n)-size {
		return Value{}, false
	}
	fields, schema := n+int(size), end-int(tail)
	return Value{slices.Clip(data[n:fields]), slices.Clip(data[fields:schema]), slices.Clip(data[schema:end])}, true
}

func replaceTail(data, old, tail []byte, magic string) []byte {
	head := data[:len(data)-valueTrailer-len(old)]
	return appendTail(append(make([]byte, 0, len(head)+len(tail)+valueTrailer), head...), tail, magic)
}

func appendTail(data, tail []byte, magic string) []byte {
	return append(binary.BigEndian.AppendUint32(append(data, tail...), uint32(len(tail))), magic...)
}

// Place is where a program keeps values of one type.
type Place struct {
	// Name is unique within an actor type: "state/" and a version, or "message/", "reply/" (of a question),
	// "result/" (what a sequel is given) or "collection/" and a name. A service has "request" and "reply".
	Name string
	// Schema is that of the type, and of the earlier ones that it is converted from.
	Schema []byte
	// Codec is the *values.Codec that has that schema.
	Codec any
	// Written is false for a place that the program only reads, which is an earlier version of the state.
	Written bool
	// Judge fails for a stored value that the program could not read. It runs no conversion.
	Judge func(value []byte) error
	// Fits is Judge as far as that needs none of the program's methods, which may hang or end the process.
	Fits func(value []byte) error
	// Readings is set for a worker's type. It says what that makes of the values of some schema, beyond what the
	// schemas say, in words and by path. The caller may keep the map.
	Readings func(schema []byte) map[string]string
	// Hidden has the sorted paths of the fields that a worker's type has within its dictionaries or any JSON.
	// One that ends in a dot is of a field that it drops, with all within that.
	Hidden []string
	// NoOldValues, if not nil, says what the program must declare before any value from before cluster version 11 is read here.
	NoOldValues error
}

// ReadAsList is the reading, in [Place.Readings], of a list that keeps its order and its repeats.
const ReadAsList = "a list"
