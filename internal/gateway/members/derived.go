package members

import (
	"encoding"
	"reflect"
	"strings"
	"time"
	"unsafe"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// A MarshalJSON may write a member only if a field is set that no client gets, as to say that a card has a number.
// The reader's own method then leaves it out, and yet nothing has been renamed. That shows once the field is filled:
// a name that the reader's own release writes is no new one. A fill that shows nothing leaves the doubt as it was.

// withDerived adds the names that a value's methods write once its private fields are filled: all, and then each alone.
// Those are the zero ones that encoding/json does not read. It stops when it has all that were shown.
func withDerived(known, shown *names, value reflect.Value, show func(pointer any) []byte) *names {
	all := filler{steps: maxFillSteps}
	filled := all.copyOf(value, 0)
	for i := 0; len(all.private) > 0; i++ {
		known = known.with(parse(show(filled.Addr().Interface())))
		if i == len(all.private) || shown.within(known) {
			break
		}
		filled = (&filler{steps: maxFillSteps, only: all.private[i]}).copyOf(value, 0)
	}
	return known
}

// maxFillSteps ends the copy of a value in which an unmarshaler has made a cycle.
const maxFillSteps = 1 << 20

type structField struct {
	owner reflect.Type
	index int
}

// filler changes nothing of the value that it copies, which may share memory with the rest of the program.
type filler struct {
	only    structField // unless zero, it fills no other
	private []structField
	met     map[structField]bool
	steps   int // that are left
}

// copyOf returns an addressable value.
func (f *filler) copyOf(v reflect.Value, depth int) reflect.Value {
	t := v.Type()
	c := reflect.New(t).Elem()
	c.Set(v)
	f.steps--
	if f.steps < 0 || depth > 4*api.MaxBodyDepth || isOpaque(t) {
		return c
	}
	switch kind := t.Kind(); {
	case kind == reflect.Struct:
		f.copyFields(c, depth)
	case v.IsZero() && kind != reflect.Array:
	case kind == reflect.Pointer:
		c.Set(f.copyOf(v.Elem(), depth+1).Addr())
	case kind == reflect.Interface:
		c.Set(f.copyOf(v.Elem(), depth+1))
	case kind == reflect.Map:
		c.Set(reflect.MakeMap(t))
		for key, elem := range v.Seq2() {
			c.SetMapIndex(key, f.copyOf(elem, depth+1))
		}
	case (kind == reflect.Slice || kind == reflect.Array) && !isScalar(t.Elem()):
		if kind == reflect.Slice {
			c.Set(reflect.MakeSlice(t, v.Len(), v.Len()))
		}
		for i := range v.Len() {
			c.Index(i).Set(f.copyOf(v.Index(i), depth+1))
		}
	}
	return c
}

func (f *filler) copyFields(c reflect.Value, depth int) {
	for field, value := range c.Fields() {
		if !isStored(field) {
			continue
		}
		value, at := settable(value), structField{c.Type(), field.Index[0]}
		isPrivate := field.Tag.Get("json") == "-" || !field.IsExported() && !field.Anonymous
		if !isPrivate || !value.IsZero() {
			value.Set(f.copyOf(value, depth+1))
			continue
		}
		if f.met == nil {
			f.met = map[structField]bool{}
		}
		if !f.met[at] {
			f.met[at], f.private = true, append(f.private, at)
		}
		if f.only.owner == nil || f.only == at {
			fill(value, fillDepth)
		}
	}
}

// fillDepth ends the fill of a type that contains itself.
const fillDepth = 4

// fill gives a zero some other value. A text is long, since a method may write its last few characters.
func fill(v reflect.Value, depth int) {
	switch t := v.Type(); {
	case t == reflect.TypeFor[time.Time]():
		v.Set(reflect.ValueOf(time.Unix(1, 0).UTC()))
	case t.Kind() == reflect.Bool:
		v.SetBool(true)
	case t.Kind() == reflect.String:
		v.SetString(strings.Repeat("1", 32))
	case v.CanInt() || v.CanUint() || v.CanFloat():
		v.Set(reflect.ValueOf(1).Convert(t))
	case depth == 0 || isOpaque(t):
	case t.Kind() == reflect.Pointer:
		v.Set(reflect.New(t.Elem()))
		fill(v.Elem(), depth-1)
	case t.Kind() == reflect.Slice:
		v.Set(reflect.MakeSlice(t, 1, 1))
		fill(v.Index(0), depth-1)
	case t.Kind() == reflect.Array && t.Len() > 0:
		fill(v.Index(0), depth-1)
	case t.Kind() == reflect.Map:
		v.Set(reflect.MakeMap(t))
		v.SetMapIndex(reflect.Zero(t.Key()), reflect.Zero(t.Elem()))
	case t.Kind() == reflect.Struct:
		for field, value := range v.Fields() {
			if isStored(field) {
				fill(settable(value), depth-1)
			}
		}
	}
}

// isOpaque reports whether a struct's fields have rules that only its methods know.
func isOpaque(t reflect.Type) bool {
	return t.Kind() == reflect.Struct && (strings.HasPrefix(t.PkgPath(), "sync") || has[encoding.TextMarshaler](t))
}

func isStored(f reflect.StructField) bool { return f.Name != "_" && f.Tag.Get("store") != "-" }

// settable is for a field of an addressable struct, exported or not.
func settable(field reflect.Value) reflect.Value {
	return reflect.NewAt(field.Type(), unsafe.Pointer(field.UnsafeAddr())).Elem()
}
