package values

import (
	"encoding/binary"
	"encoding/gob"
	"math"
	"reflect"
	"slices"
	"strconv"
	"strings"
)

// A patch makes one value of a number's type into another. It is part of the disk format. For each part it has a 0 if
// that stays, or else a 1 and the part: a scalar, the patch of each field or element, or a count and then those.
//
// It has only what differs, and only what a number is made of: no map, interface, function or time, and no field that
// is not stored. A pointer or a slice that leads to such a thing, or to itself, stays as the unmarshaler has made it.

// patchOf takes addressable values. It returns nil if they are the same.
func patchOf(from, to reflect.Value) []byte {
	var w patchWriter
	if !w.part(from, to) {
		return nil
	}
	return w.b
}

type patchWriter struct{ b []byte }

func (w *patchWriter) part(from, to reflect.Value) (changed bool) {
	start := len(w.b)
	w.b = append(w.b, 1)
	changed = w.contents(from, to)
	if !changed {
		w.b = append(w.b[:start], 0)
	}
	return changed
}

func (w *patchWriter) contents(from, to reflect.Value) (changed bool) {
	switch kind := to.Kind(); {
	case isBig(to.Type()):
		data, _ := to.Addr().Interface().(gob.GobEncoder).GobEncode() // which cannot fail
		w.b = appendText(w.b, string(data))
		return !equalityOf(to.Type())(from, to)
	case kind == reflect.Struct:
		for _, i := range patchedFields(to.Type()) {
			changed = w.part(exposed(from.Field(i)), exposed(to.Field(i))) || changed
		}
		return changed
	case kind == reflect.Pointer || kind == reflect.Slice || kind == reflect.Array:
		return isPatchable(to.Type(), nil) && w.elements(from, to)
	case kind == reflect.String:
		w.b = appendText(w.b, to.String())
	case to.CanInt():
		w.b = binary.AppendVarint(w.b, to.Int())
	case to.CanUint():
		w.b = binary.AppendUvarint(w.b, to.Uint())
	case to.CanFloat():
		w.b = binary.AppendUvarint(w.b, math.Float64bits(to.Float()))
	case kind == reflect.Bool:
		w.b = appendText(w.b, strconv.FormatBool(to.Bool()))
	default:
		return false
	}
	return !from.Equal(to)
}

func (w *patchWriter) elements(from, to reflect.Value) (changed bool) {
	changed = countOf(from) != countOf(to)
	if !changed && to.Kind() != reflect.Array && from.UnsafePointer() == to.UnsafePointer() {
		return false // it may be a table that other goroutines use
	}
	w.b = binary.AppendUvarint(w.b, uint64(countOf(to)))
	for i := range countOf(to) {
		base := reflect.New(to.Type().Elem()).Elem()
		if i < countOf(from) {
			base = elementOf(from, i)
		}
		changed = w.part(base, elementOf(to, i)) || changed
	}
	return changed
}

// applyPatch copies what a pointer or a slice leads to, since an unmarshaler may share that. A damaged patch is a [failure].
func applyPatch(d *decoder, v reflect.Value) {
	if d.uvarint() == 0 {
		return
	}
	switch kind := v.Kind(); {
	case isBig(v.Type()):
		v.SetZero()
		d.check(v.Addr().Interface().(gob.GobDecoder).GobDecode(d.bytes()) == nil)
	case kind == reflect.Struct:
		for _, i := range patchedFields(v.Type()) {
			applyPatch(d, exposed(v.Field(i)))
		}
	case kind == reflect.Pointer || kind == reflect.Slice || kind == reflect.Array:
		count := d.uvarint()
		d.check(count <= uint64(len(d.b)))
		resize(v, int(count))
		for i := range countOf(v) {
			applyPatch(d, elementOf(v, i))
		}
	case kind == reflect.String:
		v.SetString(string(d.bytes()))
	case v.CanInt():
		v.SetInt(d.varint())
	case v.CanUint():
		v.SetUint(d.uvarint())
	case v.CanFloat():
		v.SetFloat(math.Float64frombits(d.uvarint()))
	case kind == reflect.Bool:
		v.SetBool(string(d.bytes()) == "true")
	}
}

// resize gives a pointer or a slice memory of its own.
func resize(v reflect.Value, count int) {
	switch {
	case v.Kind() == reflect.Array:
	case count == 0:
		v.SetZero()
	case v.Kind() == reflect.Slice:
		fresh := reflect.MakeSlice(v.Type(), count, count)
		reflect.Copy(fresh, v)
		v.Set(fresh)
	default:
		fresh := reflect.New(v.Type().Elem())
		if !v.IsNil() {
			fresh.Elem().Set(v.Elem())
		}
		v.Set(fresh)
	}
}

// countOf and elementOf take a pointer for a list of one element, or of none.
func countOf(v reflect.Value) int {
	switch {
	case v.Kind() != reflect.Pointer:
		return v.Len()
	case v.IsNil():
		return 0
	}
	return 1
}

func elementOf(v reflect.Value, i int) reflect.Value {
	if v.Kind() == reflect.Pointer {
		return v.Elem()
	}
	return v.Index(i)
}

func isBig(t reflect.Type) bool { return t.PkgPath() == "math/big" && has[gob.GobEncoder](t) }

// isOpaque reports whether a struct is the standard library's, whose fields may change with Go.
func isOpaque(t reflect.Type) bool {
	first, _, _ := strings.Cut(t.PkgPath(), "/")
	return slices.Contains(standard, first) || t.ConvertibleTo(timeType)
}

// isPatchable reports whether a patch can make a whole value of a type, which lies within some others.
func isPatchable(t reflect.Type, outer []reflect.Type) bool {
	if slices.Contains(outer, t) {
		return false
	}
	outer = append(outer, t)
	switch kind := t.Kind(); kind {
	case reflect.Struct:
		isLost := func(i int) bool { return !isPatchable(t.Field(i).Type, outer) }
		return isBig(t) || !isOpaque(t) && !slices.ContainsFunc(patchedFields(t), isLost)
	case reflect.Pointer, reflect.Slice, reflect.Array:
		return isPatchable(t.Elem(), outer)
	default:
		return kind <= reflect.Float64 || kind == reflect.String
	}
}

// patchedFields has no field that [outline] leaves out, so that two types with one outline take the same patches.
func patchedFields(t reflect.Type) (indexes []int) {
	if isOpaque(t) {
		return nil
	}
	for f := range t.Fields() {
		if f.Name != "_" && f.Tag.Get("store") != "-" {
			indexes = append(indexes, f.Index[0])
		}
	}
	return indexes
}
