package frozen

import (
	"bytes"
	"reflect"
	"sync"
	"unsafe"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/limits"
)

// A type that writes itself, as JSON or in a binary form, may lead to a table that is no part of that form, and that other goroutines write.
// To range over that would end the process. What the form holds is made anew at each reading. So a map is
// left alone if two copies of the value have the very same one, or if only one of them has it.

// sharing has the maps that must not be entered, and the pointers and slices that lead to such.
type sharing map[unsafe.Pointer]bool

// has takes a value of any kind.
func (s sharing) has(v reflect.Value) bool {
	kind := v.Kind()
	return (kind == reflect.Pointer || kind == reflect.Slice || kind == reflect.Map) && s[v.UnsafePointer()]
}

// sharedBy takes two addressable states, of which at least one has been read from the other's form.
func sharedBy(state, twin reflect.Value) sharing {
	if !mayShareMaps(state.Type()) {
		return nil
	}
	w := walkBeside(state, twin)
	for at := range w.lone {
		if !w.paired[at] { // or else it is a cache that points at a stored part
			w.found[at] = true
		}
	}
	return w.found
}

// sharedIn takes a state that has just been read from a form. It may read that again.
func sharedIn(state reflect.Value, form []byte) sharing {
	if !mayShareMaps(state.Type()) {
		return nil
	}
	twin := reflect.New(state.Type())
	if unmarshalBinary(bytes.Clone(form), twin.Interface()) != nil {
		return nil
	}
	return sharedBy(state, twin.Elem())
}

// sharedWith takes an addressable value and its JSON, without a stamp. It may read that again.
func (s *schema) sharedWith(v reflect.Value, data []byte, from source) sharing {
	if !mayAttachMaps(v.Type()) {
		return nil
	}
	twin := reflect.New(v.Type())
	if from == stored {
		data = app.Unmarked(data)
	}
	if s.unmarshal(bytes.Clone(data), twin.Interface(), from) != nil {
		return nil
	}
	return sharedBy(v, twin.Elem())
}

func walkBeside(v, twin reflect.Value) *sharingWalk {
	w := &sharingWalk{found: sharing{}, lone: sharing{}, paired: sharing{}, seen: visits{}, budget: limits.Output}
	w.walk(v, twin, 0)
	return w
}

type sharingWalk struct {
	found  sharing // both have it
	lone   sharing // only one of the two has it, at some place
	paired sharing // each has its own, at some place
	seen   visits
	budget int
}

func (w *sharingWalk) walk(v, twin reflect.Value, depth int) {
	if w.budget--; w.budget < 0 || depth > maxDigestDepth || !leadsToMap(v.Type()) {
		return
	}
	switch kind := v.Kind(); {
	case kind == reflect.Struct:
		for i := range v.NumField() {
			if leadsToMap(v.Field(i).Type()) && mayHoldData(v.Type().Field(i)) {
				w.walk(exposed(v.Field(i)), exposed(twin.Field(i)), depth+1)
			}
		}
	case kind == reflect.Interface:
		if v, twin := v.Elem(), twin.Elem(); v.IsValid() && twin.IsValid() && v.Type() != twin.Type() {
			w.walkEither(v, reflect.Value{}, depth)
			w.walkEither(twin, reflect.Value{}, depth)
		} else {
			w.walkEither(v, twin, depth)
		}
	case kind != reflect.Array && (v.IsNil() || twin.IsNil()):
		for _, only := range []reflect.Value{v, twin} {
			if !vacant(only) {
				w.lone[only.UnsafePointer()] = true
			}
		}
	case kind != reflect.Array && v.UnsafePointer() == twin.UnsafePointer():
		if kind != reflect.Slice || v.Len() > 0 { // all empty ones may have one address
			w.found[v.UnsafePointer()] = true
		}
	default:
		w.walkElements(v, twin, depth)
	}
}

// walkElements takes two arrays, or two pointers, maps or slices that are neither nil nor the same.
func (w *sharingWalk) walkElements(v, twin reflect.Value, depth int) {
	if v.Kind() != reflect.Array {
		w.paired[v.UnsafePointer()], w.paired[twin.UnsafePointer()] = true, true
	}
	switch kind := v.Kind(); {
	case kind == reflect.Pointer:
		if !guarded(v.Type()) && w.seen.first(v.UnsafePointer(), v.Type()) {
			w.walk(v.Elem(), twin.Elem(), depth+1)
		}
	case kind == reflect.Map:
		if leadsToMap(v.Type().Elem()) && w.seen.first(v.UnsafePointer(), v.Type()) {
			for key, value := range v.Seq2() {
				w.walkEither(value, twin.MapIndex(key), depth)
			}
		}
	default:
		for i := range min(v.Len(), twin.Len()) {
			w.walk(v.Index(i), twin.Index(i), depth+1)
		}
	}
}

// walkEither takes two values that need not be addressable, or there at all.
func (w *sharingWalk) walkEither(v, twin reflect.Value, depth int) {
	if !v.IsValid() {
		v, twin = twin, v
	}
	if !v.IsValid() {
		return
	} else if !twin.IsValid() {
		twin = reflect.Zero(v.Type())
	}
	w.walk(withAddress(v), withAddress(twin), depth+1)
}

var mapHolders, mapSharers, mapAttachers sync.Map // of bool, by reflect.Type

// leadsToMap reports whether a type has one within it, or an interface, which might hold one.
func leadsToMap(t reflect.Type) bool {
	return hasTypeIn(&mapHolders, t, func(t reflect.Type) bool { return t.Kind() == reflect.Map || t.Kind() == reflect.Interface })
}

// mayShareMaps reports whether a type may have one that readers are not shown, or only by a marshaler. Any other is ranged over for its JSON.
func mayShareMaps(t reflect.Type) bool {
	return hasTypeIn(&mapSharers, t, func(t reflect.Type) bool {
		if t.Kind() == reflect.Struct {
			for f := range t.Fields() {
				if (!f.IsExported() || f.Tag.Get("json") == "-") && mayHoldData(f) && leadsToMap(f.Type) {
					return true
				}
			}
		}
		return t.Kind() == reflect.Interface || (has(t, jsonMarshaler) || has(t, textMarshaler)) && leadsToMap(t)
	})
}

// mayAttachMaps reports whether a type may have one that does not come from its JSON.
func mayAttachMaps(t reflect.Type) bool {
	return mayShareMaps(t) && hasTypeIn(&mapAttachers, t, func(t reflect.Type) bool {
		return (has(t, jsonUnmarshaler) || has(t, textUnmarshaler)) && leadsToMap(t)
	})
}

// hasTypeIn is [anyTypeIn] with a cache.
func hasTypeIn(cache *sync.Map, t reflect.Type, is func(reflect.Type) bool) bool {
	found, known := cache.Load(t)
	if !known {
		found, _ = cache.LoadOrStore(t, anyTypeIn(t, map[reflect.Type]bool{}, is))
	}
	return found.(bool)
}
