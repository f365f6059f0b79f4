package frozen

import (
	"bytes"
	"encoding"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"hash/fnv"
	"math/big"
	"reflect"
	"slices"
	"strings"
	"sync"
	"unsafe"

	"github.com/keelhaul/keelhaul/internal/base/limits"
)

// encoding/json compacts a json.RawMessage, escapes its <, > and &, and writes an empty one as null. It writes an empty
// json.Number as 0, and gives a big.Float 64 bits if it had fewer. To refuse those would stop ordinary programs, and
// the JSON cannot change, since the keys of calls are made from it. So the stamp has what it takes to get the originals back:
//
//	all:      isPlain or isDeflated (1) | entries
//	entry:    key (8) | length of its edits | edits
//	edit:     bytes of the JSON to copy | bytes of it to skip | length of a text to put in | text
//
// The numbers are uvarints. What is left of the JSON after the last edit is dropped.
//
// A key is a hash of the JSON, so an original is found again wherever a later release keeps it. Only where several have the
// same JSON and differ is each keyed by its place too. The entry for that JSON alone is then [byPlace].

// byPlace is too short to be an edit.
const byPlace = "\x00"

// jsonPrecision is that of every big.Float which is read from text.
const jsonPrecision = 64

var floatType = reflect.TypeFor[big.Float]()

// isAltered reports whether JSON may alter the values of a type.
func isAltered(t reflect.Type) bool { return t == rawType || t == numberType || t == floatType }

func restoreOriginals(stored []byte, whole reflect.Value, in scope) error {
	if len(stored) == 0 {
		return nil
	}
	entries, err := unpackEntries(stored)
	if err != nil {
		return err
	}
	eachAltered(whole, in, func(v reflect.Value, place uint64) bool {
		read, written := textAndJSON(v)
		key := keyOf(v, written)
		edits, found := entries[mix(place, key)]
		if !found && len(read) > 0 { // an empty one may be a new field
			edits, found = entries[key]
		}
		switch text, ok := edited(written, edits); {
		case !found:
			return false
		case string(edits) == byPlace:
			err = &UnknownField{In: whole.Type(), because: "cannot tell which of several stored json.RawMessages is which, since they differ only in their spelling: keep the names of the Go fields that lead to them"}
		case !ok:
			err = errBadStamp
		case len(text) == 0:
			v.SetZero()
		case v.Type() == rawType:
			v.SetBytes(text)
		case v.Type() == floatType:
			if _, bits, low := bytes.Cut(text, []byte("/")); low && len(bits) == 1 {
				v.Addr().Interface().(*big.Float).SetPrec(uint(bits[0]))
			}
		}
		return true
	})
	return err
}

// textAndJSON returns what a value that [isAltered] holds, and what that is written as.
func textAndJSON(v reflect.Value) (text, written []byte) {
	switch value := v.Addr().Interface().(type) {
	case *json.RawMessage:
		if len(*value) == 0 {
			return nil, []byte("null")
		}
		written, _ = json.Marshal(value)
		return *value, written
	case *json.Number:
		if *value == "" {
			return nil, []byte("0")
		}
		return []byte(*value), []byte(*value)
	case *big.Float:
		if written = []byte("0"); value.Sign() != 0 {
			written = value.Append(nil, 'p', 0) // which is the same at any precision
		}
		if bits := value.Prec(); bits == 0 && value.Sign() == 0 {
			return nil, written
		} else if bits > 0 && bits < jsonPrecision {
			return append(slices.Clone(written), '/', byte(bits)), written
		}
		return written, written
	}
	return nil, nil
}

func keyOf(v reflect.Value, written []byte) uint64 {
	return mix(placeOf(0, v.Kind().String()), digestOfBytes(written))
}

func edited(written, edits []byte) (text []byte, ok bool) {
	from, rest := bytes.NewBuffer(written), bytes.NewBuffer(edits)
	take := func(of *bytes.Buffer) []byte {
		n, err := binary.ReadUvarint(rest)
		ok = ok && err == nil && n <= uint64(of.Len())
		return of.Next(int(min(n, uint64(of.Len()))))
	}
	for ok = true; ok && rest.Len() > 0; {
		text = append(text, take(from)...)
		take(from)
		text = append(text, take(rest)...)
	}
	return text, ok
}

// eachAltered visits the parts of an addressable value whose type [isAltered]. visit reports whether it has changed one.
// A place is a hash of the names, indexes and keys that lead there, and is part of the disk format.
func eachAltered(v reflect.Value, in scope, visit func(v reflect.Value, place uint64) bool) {
	if reaches(v.Type(), true) {
		(&search{visit: visit, scope: in, open: map[unsafe.Pointer]bool{}, budget: limits.Output}).within(v, 0, maxSteps)
	}
}

// scope says which parts of a value are searched.
type scope struct {
	binaryForm bool // so json tags excuse no field
	shared     sharing
}

type search struct {
	visit func(reflect.Value, uint64) bool
	scope
	open   map[unsafe.Pointer]bool // the pointers that it is following, so that a cycle ends
	budget int
}

func (s *search) within(v reflect.Value, place uint64, steps int) (changed bool) {
	if s.budget--; isAltered(v.Type()) {
		return s.visit(v, place)
	} else if s.budget < 0 || steps == 0 || !reaches(v.Type(), true) || s.shared.has(v) {
		return false
	}
	switch v.Kind() {
	case reflect.Pointer:
		if at := v.UnsafePointer(); !v.IsNil() && !guarded(v.Type()) && !s.open[at] {
			s.open[at] = true
			defer delete(s.open, at)
			return s.within(v.Elem(), place, steps-1)
		}
	case reflect.Interface:
		if !v.IsNil() && reaches(v.Elem().Type(), false) { // any other may lead to what other goroutines use
			inner := withAddress(v.Elem())
			if changed = s.within(inner, place, steps-1); changed {
				v.Set(inner)
			}
		}
	case reflect.Slice, reflect.Array:
		for i := range v.Len() {
			changed = s.within(v.Index(i), mix(place, uint64(i)), steps-1) || changed
		}
	case reflect.Map:
		for key, value := range v.Seq2() {
			if value = withAddress(value); s.within(value, placeOf(place, nameOfKey(key)), steps-1) {
				v.SetMapIndex(key, value)
			}
		}
	case reflect.Struct:
		for i := range v.NumField() {
			f, inner := v.Type().Field(i), place
			if tag := f.Tag.Get("json"); !mayHoldData(f) || tag == "-" && !s.binaryForm {
				continue
			} else if tag == "-" {
				inner = placeOf(place, f.Name)
			} else if !f.Anonymous || isAltered(pointee(f.Type)) || tag != "" && !strings.HasPrefix(tag, ",") {
				inner = placeOf(place, jsonName(f))
			}
			changed = s.within(exposed(v.Field(i)), inner, steps-1) || changed
		}
	}
	return changed
}

func placeOf(outer uint64, name string) uint64 {
	h := fnv.New64a()
	h.Write([]byte(name))
	return mix(outer, h.Sum64())
}

func nameOfKey(key reflect.Value) string {
	if key.Kind() == reflect.String {
		return key.String()
	} else if marshaler, ok := key.Interface().(encoding.TextMarshaler); ok {
		text, _ := marshaler.MarshalText()
		return string(text)
	}
	return fmt.Sprintf("%d", key.Interface()) // whatever its method String says
}

// reach is a question to [reaches].
type reach struct {
	reflect.Type
	orInterface bool
}

var reached sync.Map // of bool, by reach

// reaches reports whether a type has within it one that [isAltered], or perhaps an interface, which might hold one.
func reaches(t reflect.Type, orInterface bool) bool {
	found, known := reached.Load(reach{t, orInterface})
	if !known {
		found, _ = reached.LoadOrStore(reach{t, orInterface}, anyTypeIn(t, map[reflect.Type]bool{}, func(t reflect.Type) bool {
			return isAltered(t) || orInterface && t.Kind() == reflect.Interface
		}))
	}
	return found.(bool)
}
