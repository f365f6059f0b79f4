package play

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"

	"github.com/keelhaul/keelhaul/actor"
)

// field is one of a generated struct. The generator tells of it in the tag `pair:"id,name,omit,quoted"`.
type field struct {
	id     string // the same in both releases, whatever else changes
	name   string // in JSON
	omit   string // "omitempty", "omitzero" or ""
	quoted bool   // it has the option "string"
	value  reflect.Value
	json   string // its real tag, which a field of a binary form may lack
}

func (f field) dropped() bool { return f.value.Type() == reflect.TypeFor[actor.Dropped]() }

// keptEmpty reports whether it is a list or a map that is empty, and that the present form tells from nil.
func (f field) keptEmpty() bool {
	kind := f.value.Kind()
	return version > lastOldVersion && (kind == reflect.Slice || kind == reflect.Map) && f.value.Len() == 0 && !f.value.IsNil() && !strings.Contains(f.json, ",omitempty")
}

type fields []field

// fieldsOf includes unexported fields, and those of embedded structs.
func fieldsOf(v reflect.Value) (all fields) {
	if !v.CanAddr() {
		addressable := reflect.New(v.Type()).Elem()
		addressable.Set(v)
		v = addressable
	}
	for f, value := range v.Fields() {
		value = reflect.NewAt(f.Type, value.Addr().UnsafePointer()).Elem()
		if f.Anonymous {
			all = append(all, fieldsOf(value)...)
		} else {
			tag := strings.Split(f.Tag.Get("pair"), ",")
			all = append(all, field{tag[0], tag[1], tag[2], tag[3] == "true", value, f.Tag.Get("json")})
		}
	}
	return all
}

func (fs fields) find(id string) (field, bool) {
	if i := slices.IndexFunc(fs, func(f field) bool { return f.id == id }); i >= 0 {
		return fs[i], true
	}
	return field{}, false
}

// hasField reports whether a value has a field that matches, at any depth.
func hasField(v reflect.Value, match func(field) bool) bool {
	switch kindOf(v.Type()) {
	case reflect.Struct:
		return slices.ContainsFunc(fieldsOf(v), func(f field) bool { return match(f) || hasField(f.value, match) })
	case reflect.Pointer:
		return !v.IsNil() && hasField(v.Elem(), match)
	case reflect.Slice, reflect.Map:
		for _, elem := range v.Seq2() {
			if hasField(elem, match) {
				return true
			}
		}
	}
	return false
}

// Library is the path of a generated program's second package.
const Library = "example.com/library"

// kindOf is Invalid for a leaf, whatever that is made of.
func kindOf(t reflect.Type) reflect.Kind {
	if samplesOf[t] != nil || t.Kind() == reflect.Struct && t.PkgPath() != "main" && t.PkgPath() != Library {
		return reflect.Invalid
	}
	return t.Kind()
}

// fill gives v a random value. Each part of it is left zero with the given chance.
func fill(v reflect.Value, r *rand.Rand, zeros float64) {
	t, zero := v.Type(), r.Float64() < zeros
	switch kind := kindOf(t); {
	case kind == reflect.Struct:
		for _, f := range fieldsOf(v) {
			if !f.dropped() {
				fill(f.value, r, zeros)
			}
		}
	case kind == reflect.Invalid:
		samples := samplesOf[t]
		if !zero {
			v.Set(reflect.ValueOf(samples[1+r.IntN(len(samples)-1)]))
		} else if samples[0] != nil {
			v.Set(reflect.ValueOf(samples[0]))
		}
	case zero:
	case kind == reflect.Pointer:
		v.Set(reflect.New(t.Elem()))
		fill(v.Elem(), r, max(zeros, 0.3))
	case kind == reflect.Slice:
		n := r.IntN(4)
		v.Set(reflect.MakeSlice(t, n, n))
		for i := range n {
			fill(v.Index(i), r, zeros)
		}
	case kind == reflect.Map:
		v.Set(reflect.MakeMap(t))
		for _, key := range []string{"oslo", "riga", "cork"}[:r.IntN(4)] {
			elem := reflect.New(t.Elem()).Elem()
			fill(elem, r, zeros)
			v.SetMapIndex(reflect.ValueOf(key), elem)
		}
	}
}

// Convert is the function that a release gives to Migrate or Convert. It carries each field over to its successor.
// A zero becomes a zero, as the documents ask, and any other value of a retyped field becomes one that is not zero.
func Convert[Old, New any](old Old) (converted New, err error) {
	carry(reflect.ValueOf(old), reflect.ValueOf(&converted).Elem())
	return converted, nil
}

func carry(from, to reflect.Value) {
	switch kind := kindOf(to.Type()); {
	case from.Type() == to.Type():
		to.Set(from)
	case empty(from):
	case kind == reflect.Invalid || kind != kindOf(from.Type()):
		fill(to, rand.New(rand.NewPCG(1, 1)), 0)
	case kind == reflect.Struct:
		sources := fieldsOf(from)
		for _, f := range fieldsOf(to) {
			if source, ok := sources.find(f.id); ok && !f.dropped() {
				carry(source.value, f.value)
			}
		}
	case kind == reflect.Pointer:
		to.Set(reflect.New(to.Type().Elem()))
		carry(from.Elem(), to.Elem())
	case kind == reflect.Slice:
		to.Set(reflect.MakeSlice(to.Type(), from.Len(), from.Len()))
		for i := range from.Len() {
			carry(from.Index(i), to.Index(i))
		}
	case kind == reflect.Map:
		to.Set(reflect.MakeMap(to.Type()))
		for key, value := range from.Seq2() {
			elem := reflect.New(to.Type().Elem()).Elem()
			carry(value, elem)
			to.SetMapIndex(key, elem)
		}
	}
}
