package frozen

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"maps"
	"reflect"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/limits"
)

// A field is hidden if it is another package's and unexported, is tagged "-", or lies behind a pointer to a struct with a lock. It has no digest,
// and binary_occupied.go knows only of the whole that it lies in. A reader that has the whole, but lacks that field, would drop it unseen.
// So from cluster version 8 the stamp lists the fields of each struct that has a hidden one, each after those that it lies in:
//
//	depth (1) | checksum of its name (4) | digest of the values within it, whatever their names (4)
//
// A new version of a library may change such fields, so they are not held to those digests. A reader may even lack one,
// if it has the same values under a new name, or writes the form as it was. Otherwise it waits.

// hiddenField is one field, in all the elements of the lists and maps that it lies in.
type hiddenField struct {
	typ     reflect.Type
	sum     uint64 // of its values, and of those within it
	within  map[uint32]*hiddenField
	hidden  bool
	dropped bool
	lax     bool // it lies in a type that [comparesItself]. binary_occupied.go lists it unless it is zero, which a form may hold too.
	details details
}

// checkHidden reports a listed field that a state would drop. It also takes the digests that follow the form.
func checkHidden(state Binary, form, first []byte, st stamp) error {
	list := st.hidden
	if len(list)%digestEntry != 0 {
		return errBadStamp
	}
	t := reflect.TypeOf(state).Elem()
	if declaresAll(t, list) {
		return nil
	}
	second := st.program[len(st.program)%digestEntry:] // after the layout
	lacks := readTwice(t, form).fields.lacks(list, storedFields(second, first, st.occupied, list))
	if lacks&programsValue != 0 && !plainlyWritesAgain(state, form, true) ||
		lacks&anyValue != 0 && !writesAgain(state, form, true) || lacks&storedZero != 0 && mayDropZero(state, form) {
		return errNoPlace(t)
	}
	return nil
}

// declaresAll reports whether a type plainly has every listed field, as its writer's has. That spares two readings of the form.
func declaresAll(t reflect.Type, list []byte) bool {
	if len(list) == 0 {
		return true
	}
	for declared := fieldsIn(t, maxLayers); len(list) > 0; {
		field, end := declared[binary.BigEndian.Uint32(list[1:])], endOfField(list)
		if field == nil || !declaresAll(field, list[digestEntry:end]) {
			return false
		}
		list = list[end:]
	}
	return true
}

// fieldsIn returns those of a struct, or of the structs that a type holds as its keys and elements.
func fieldsIn(t reflect.Type, layers int) map[uint32]reflect.Type {
	fields := map[uint32]reflect.Type{}
	switch kind := t.Kind(); {
	case layers == 0:
	case kind == reflect.Map:
		fields = fieldsIn(t.Key(), layers-1)
		maps.Copy(fields, fieldsIn(t.Elem(), layers-1))
	case kind == reflect.Pointer || kind == reflect.Slice || kind == reflect.Array:
		return fieldsIn(t.Elem(), layers-1)
	case kind == reflect.Struct && !t.ConvertibleTo(timeType) && t.PkgPath() != "sync":
		parts := partsOf(reflect.New(t).Elem(), sight{all: true})
		for i, key := range keysOf(parts) {
			fields[key] = parts[i].value.Type()
		}
	}
	return fields
}

// endOfField returns where the first of some entries ends, with those within it.
func endOfField(list []byte) int {
	end := digestEntry
	for end < len(list) && list[end] > list[0] {
		end += digestEntry
	}
	return end
}

// lack has a bit for each kind of listed field that a reader lacks.
type lack uint8

const (
	storedZero lack = 1 << iota
	anyValue
	// programsValue is that of a field with one of the second digests. In an encrypted form it is no cache, or it would be tagged "-".
	programsValue
)

// lacks takes the entries for what lies within f, and all that their writer has named there.
func (f *hiddenField) lacks(list []byte, named *storedField) (found lack) {
	if f.dropped || f.within == nil || named == nil { // there is no struct here to compare with
		return 0
	}
	type entry struct {
		key, digest uint32
		within      []byte
	}
	var stored []entry
	unlisted := maps.Clone(f.within) // a field that the writer had too is not another under a new name, whatever it holds
	maps.DeleteFunc(unlisted, func(key uint32, _ *hiddenField) bool { return named.within[key] != nil })
	for len(list) > 0 {
		end := endOfField(list)
		e := entry{binary.BigEndian.Uint32(list[1:]), binary.BigEndian.Uint32(list[5:]), list[digestEntry:end]}
		stored, list = append(stored, e), list[end:]
	}
	for _, e := range stored {
		own := f.within[e.key]
		for _, key := range slices.Sorted(maps.Keys(unlisted)) {
			if renamed := unlisted[key]; own == nil && e.digest != 0 && digestOfSum(renamed.sum) == e.digest {
				own = renamed
				delete(unlisted, key)
			}
		}
		switch was := named.within[e.key]; {
		case own != nil:
			found |= own.lacks(e.within, was)
		case e.digest == 0:
			found |= storedZero
		case was != nil && was.filled:
			found |= programsValue
		default:
			found |= anyValue
		}
	}
	return found
}

// lacksAt reports whether some keys lead to a struct that has no field for the next.
func (f *hiddenField) lacksAt(path []uint32) bool {
	if len(path) == 0 || f.dropped || f.within == nil {
		return false
	}
	return f.within[path[0]] == nil || f.within[path[0]].lacksAt(path[1:])
}

// writesAgain reports whether a state is written as a form, or with more at the end. One that ranges over a map has its bytes in any order.
// A gob may gain fields anywhere, but those that it had gain no values unless they may grow.
func writesAgain(state Binary, form []byte, mayGrow bool) bool {
	again, err := marshalBinary(state)
	if err != nil || bytes.HasPrefix(again, form) {
		return err == nil
	}
	third, err := marshalBinary(state)
	if err != nil {
		return false
	} else if keeps, areGobs := gobKeeps(again, third, form, mayGrow, droppedIn(state)...); areGobs {
		return keeps
	}
	// One that is never the same twice, as when it is encrypted, has only its length to go by.
	return census(again) == census(form) || census(third) != census(again) && len(again) == len(form)
}

// reading is what a form is read as.
//
// Hidden fields may lead to what other goroutines use, and to range over a map that one of them writes would end the process.
// So the form is read twice, and nothing that the two states share is entered.
type reading struct {
	state  reflect.Value
	twin   reflect.Value // the second reading. The handler's own state may stand in for it only if no field is hidden.
	fields *hiddenField
	shared sharing
}

// readTwice takes a form that is known to be readable.
func readTwice(t reflect.Type, form []byte) reading {
	state, twin := reflect.New(t), reflect.New(t)
	r := reading{state.Elem(), twin.Elem(), new(hiddenField), sharing{}}
	if unmarshalBinary(bytes.Clone(form), state.Interface()) == nil && unmarshalBinary(bytes.Clone(form), twin.Interface()) == nil {
		r.fields, r.shared = fieldsOfTwins(r.state, r.twin, false)
	}
	return r
}

// fieldsOfTwins returns the fields of a state, and what it shares with its twin. If all is set, each counts as hidden.
func fieldsOfTwins(state, twin reflect.Value, all bool) (*hiddenField, sharing) {
	fields := new(hiddenField)
	w := twinWalk{own: sightOf(state.Type()), hidesKeys: mayHideKeys(state.Type()), budget: limits.Output, seen: visits{}, shared: sharing{}, open: map[reflect.Type]*hiddenField{}}
	if w.walk(state, twin, fields, all, 0); w.cut {
		fields.doubtZeros(map[reflect.Type]bool{})
	}
	return fields, w.shared
}

// doubtZeros is for a state that has not been seen whole, such as a long linked list. It gives a value to each field within f that seemed
// to have none, and adds the fields of the structs that it has not met. One place is enough for each type.
func (f *hiddenField) doubtZeros(added map[reflect.Type]bool) {
	for _, key := range slices.Sorted(maps.Keys(f.within)) {
		inner := f.within[key]
		if inner.within == nil && !inner.dropped && !added[inner.typ] {
			added[inner.typ] = true
			for key, t := range fieldsIn(inner.typ, maxLayers) {
				if inner.within == nil {
					inner.within = map[uint32]*hiddenField{}
				}
				inner.within[key] = &hiddenField{typ: t, hidden: inner.hidden, dropped: t == droppedType}
			}
		}
		inner.sum = cmp.Or(inner.sum, notNil)
		inner.doubtZeros(added)
	}
}

type twinWalk struct {
	own       sight
	hidesKeys bool // see binary_keys.go
	budget    int
	cut       bool // it has not seen all of the state
	seen      visits
	shared    sharing
	open      map[reflect.Type]*hiddenField // as in [digester]
}

// walk takes two addressable values of one type. It notes the fields of the first within f, and returns the sum of its values.
func (w *twinWalk) walk(v, twin reflect.Value, f *hiddenField, hidden bool, depth int) (sum uint64) {
	if w.budget--; w.budget < 0 || depth > maxDigestDepth {
		w.cut = true
		return 0
	}
	kind := v.Kind()
	switch {
	case kind == reflect.Struct && !isTime(v):
		return w.walkStruct(v, twin, f, hidden, depth)
	case vacant(v):
	case kind == reflect.Interface:
		if !twin.IsNil() && v.Elem().Type() == twin.Elem().Type() {
			sum = w.walk(withAddress(v.Elem()), withAddress(twin.Elem()), f, hidden, depth+1)
		}
		return mix(sum, notNil)
	case kind != reflect.Pointer && kind != reflect.Map && (kind != reflect.Slice && kind != reflect.Array || v.Type().Elem().Kind() == reflect.Uint8):
		f.details.note(v)
		return (&digester{budget: 1}).whole(v, new(column), 0)
	case kind != reflect.Array && (twin.IsNil() || v.UnsafePointer() == twin.UnsafePointer()):
		w.shared[v.UnsafePointer()] = true
		return notNil
	case kind != reflect.Array && kind != reflect.Slice && !w.seen.first(v.UnsafePointer(), v.Type()):
		return notNil
	case kind == reflect.Pointer:
		return mix(w.walk(v.Elem(), twin.Elem(), f, hidden || guarded(v.Type()), depth+1), notNil)
	case kind == reflect.Map:
		for key, value := range v.Seq2() {
			key := withAddress(key)
			sum += mix(w.walk(key, key, f, hidden || w.hidesKeys, depth+1), 0)
			if other := twin.MapIndex(key); other.IsValid() {
				sum += w.walk(withAddress(value), withAddress(other), f, hidden, depth+1)
			}
		}
	default:
		for i := range min(v.Len(), twin.Len()) {
			sum += mix(w.walk(v.Index(i), twin.Index(i), f, hidden, depth+1), uint64(i))
		}
	}
	return sum
}

func (w *twinWalk) walkStruct(v, twin reflect.Value, f *hiddenField, hidden bool, depth int) (sum uint64) {
	if v.Type().PkgPath() == "sync" { // a lock holds no value
		return 0
	}
	outer := w.open[v.Type()]
	if outer != nil {
		f = outer
	} else if f.within == nil {
		f.within = map[uint32]*hiddenField{}
	}
	w.open[v.Type()] = f
	parts, others := partsOf(v, sight{all: true}), partsOf(twin, sight{all: true})
	hidden = hidden || len(parts) != len(partsOf(v, w.own))
	lax := f.lax || comparesItself(v.Type())
	for i, key := range keysOf(parts) {
		if f.within[key] == nil {
			f.within[key] = &hiddenField{typ: parts[i].value.Type(), dropped: parts[i].value.Type() == droppedType}
		}
		if inner := f.within[key]; !inner.dropped {
			hidden := hidden || parts[i].ignored
			inner.lax = inner.lax || lax
			values := w.walk(parts[i].value, others[i].value, inner, hidden, depth+1)
			inner.sum, inner.hidden, sum = inner.sum+values, inner.hidden || hidden, sum+values
		}
	}
	w.open[v.Type()] = outer
	return sum
}

// of bool, by reflect.Type
