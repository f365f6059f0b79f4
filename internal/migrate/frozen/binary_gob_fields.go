package frozen

import (
	"maps"
	"reflect"
	"slices"
	"strconv"
)

// A gob grows by each array or struct that a release adds, though it is zero. So its size does not show that a reader has kept all of it.
// But a gob describes itself, and can be compared field by field. The format is in the documentation of encoding/gob.

// gobField counts the values of one field, in all the elements of the lists and maps that it lies in. A list may have
// been made by ranging over a map, so their order is not noted. So may some bytes, and each of those counts as a value.
type gobField struct {
	size   int
	isMap  bool
	values map[gobValue]int
	within map[string]*gobField
}

type gobValue struct {
	keys   uint64 // stands for those of the maps that it lies in
	digest uint64
}

func (f *gobField) child(name string) *gobField {
	if f.within == nil {
		f.within = map[string]*gobField{}
	}
	if f.within[name] == nil {
		f.within[name] = new(gobField)
	}
	return f.within[name]
}

// keeps reports whether each field of a stored gob has all of its values here, and no others unless it may grow.
// It takes a second writing of the same state too. A field that differs there, such as a nonce, has only its size to go by.
func (f *gobField) keeps(stored, second *gobField, mayGrow bool) bool {
	varies := !maps.Equal(f.values, second.values)
	if !mayGrow && !varies && f.size != stored.size {
		return false
	}
	for value, count := range stored.values {
		if f.values[value] < count && (!varies || f.size != stored.size) {
			return false
		}
	}
	for name, inner := range stored.within {
		if !f.child(name).keeps(inner, second.child(name), mayGrow) {
			return false
		}
	}
	return true
}

// gobKeeps reports whether two forms are gobs, and if so whether the first [gobField.keeps] the stored one. It takes the names of its [Dropped] fields.
func gobKeeps(form, second, stored []byte, mayGrow bool, dropped ...string) (keeps, areGobs bool) {
	var is, again, was gobField
	areGobs = is.addGob(form, 0, 0) && again.addGob(second, 0, 0) && was.addGob(stored, 0, 0)
	was.forgetZeros(&is, dropped, false)
	return areGobs && !(mayGrow && changesHeader(form, stored)) && is.keeps(&was, &again, mayGrow), areGobs
}

// forgetZeros takes a stored field and the reader's, which may be nil. Within one that the reader lacks and has declared [Dropped], merely to be there is no value.
func (f *gobField) forgetZeros(own *gobField, dropped []string, inDropped bool) {
	if inDropped {
		maps.DeleteFunc(f.values, func(v gobValue, _ int) bool { return v.digest == digestOfBytes(nil) })
	}
	for name, inner := range f.within {
		if inDropped || own.within[name] == nil && slices.Contains(dropped, name) {
			inner.forgetZeros(nil, nil, true)
		} else if own.within[name] != nil {
			inner.forgetZeros(own.within[name], dropped, false)
		}
	}
}

// droppedIn returns the names that a state's [Dropped] fields have in JSON, which are those that a gob has stored.
func droppedIn(state Binary) (names []string) {
	anyStructIn(reflect.TypeOf(state), func(t reflect.Type) bool {
		for _, f := range placesOf(t) {
			if t.FieldByIndex(f.index).Type == droppedType {
				names = append(names, f.name)
			}
		}
		return false
	})
	return names
}

// lacksGobField reports whether two forms are gobs, and the first has no field for a stored value. That may lie anywhere, or else only in a map's key.
func lacksGobField(form, stored []byte, anywhere bool) bool {
	var is, was gobField
	return was.addGob(stored, 0, 0) && is.addGob(form, 0, 0) && is.lacks(&was, anywhere)
}

func (f *gobField) lacks(stored *gobField, anywhere bool) bool {
	for name, inner := range stored.within {
		own := f.within[name]
		if own == nil && anywhere && len(inner.values) > 0 || own != nil && own.lacks(inner, anywhere || stored.isMap && name == "0") {
			return true
		}
	}
	return false
}

// addGob counts a form, and reports whether it is a gob.
func (f *gobField) addGob(form []byte, keys uint64, depth int) (ok bool) {
	stream, _ := cutGob(form)
	if stream == nil {
		return false
	}
	r := gobReader{rest: stream, types: map[int]gobType{}, keys: keys}
	for len(r.rest) > 0 {
		r.number() // the length of a message
		r.topValue(r.typeNumber(), f, depth)
	}
	return !r.failed
}

// The numbers of the predefined types that are not written as one number.
const (
	gobBytes     = 5
	gobString    = 6
	gobComplex   = 7
	gobInterface = 8
	gobFirstOwn  = 64
)

// The kinds of description. Any later one is of a type that writes itself.
const (
	gobArray = 1 + iota
	gobSlice
	gobStruct
	gobMap
)

type gobType struct {
	kind  uint64
	parts []int    // the types of a list's elements, of a map's keys and elements, or of a struct's fields
	names []string // of those fields
}

type gobReader struct {
	rest   []byte
	types  map[int]gobType
	keys   uint64 // as in [gobValue]
	failed bool
}

func (r *gobReader) fail() { r.rest, r.failed = nil, true }

func (r *gobReader) number() (number uint64) {
	if len(r.rest) > 0 {
		number, r.rest = gobNumber(r.rest)
	} else {
		r.rest = nil
	}
	r.failed = r.failed || r.rest == nil
	return number
}

// count reads the length of something whose parts each take a byte or more.
func (r *gobReader) count() int {
	count := r.number()
	if count > uint64(len(r.rest)) {
		r.fail()
		return 0
	}
	return int(count)
}

func (r *gobReader) bytes() (data []byte) {
	count := r.count()
	data, r.rest = r.rest[:count], r.rest[count:]
	return data
}

// eachField reads a struct. It gives visit the number of each field that is there, from 1.
func (r *gobReader) eachField(visit func(field uint64)) {
	for field, step := uint64(0), r.number(); step > 0; step = r.number() {
		field += step
		visit(field)
	}
}

// typeNumber reads that of the next value, after the descriptions that come before it.
func (r *gobReader) typeNumber() int {
	number := r.number()
	for ; number&1 == 1; number = r.number() {
		r.eachField(func(kind uint64) { r.types[int(number>>1)+1] = r.description(kind) })
		r.number() // the length of the next message
	}
	return int(number >> 1)
}

func (r *gobReader) description(kind uint64) gobType {
	t := gobType{kind: kind}
	nameAndType := func() (name string, number int) {
		r.eachField(func(field uint64) {
			if field == 1 {
				name = string(r.bytes())
			} else {
				number = int(r.number() >> 1)
			}
		})
		return name, number
	}
	r.eachField(func(field uint64) {
		switch {
		case field == 1:
			nameAndType() // its own
		case kind == gobStruct:
			for range r.count() {
				name, number := nameAndType()
				t.names, t.parts = append(t.names, name), append(t.parts, number)
			}
		case kind == gobArray && field == 3:
			r.number() // its length
		default:
			t.parts = append(t.parts, int(r.number()>>1))
		}
	})
	return t
}

// topValue reads one that is sent by itself. Unless it is a struct, a zero comes before it.
func (r *gobReader) topValue(number int, f *gobField, depth int) {
	if r.types[number].kind != gobStruct {
		r.number()
	}
	r.value(number, f, depth)
}

func (r *gobReader) value(number int, f *gobField, depth int) {
	t, before := r.types[number], r.rest
	f.add(nil, r.keys) // to be there is a value too, or a pointer to a zero struct would pass for a nil
	f.isMap = f.isMap || t.kind == gobMap
	switch {
	case depth > maxDigestDepth || number >= gobFirstOwn && t.kind == 0:
		r.fail()
	case t.kind == gobStruct:
		for _, name := range t.names {
			f.child(name) // one that is left out is a stored zero
		}
		r.eachField(func(field uint64) {
			if field-1 < uint64(len(t.parts)) {
				r.value(t.parts[field-1], f.child(t.names[field-1]), depth+1)
			} else {
				r.fail()
			}
		})
	case t.kind == gobMap && len(t.parts) == 2 && t.parts[0] < gobInterface: // any other key may be written in other bytes next time
		outer := r.keys
		for range r.count() {
			key := r.rest
			r.value(t.parts[0], f.child("0"), depth+1)
			r.keys = mix(outer, digestOfBytes(key[:len(key)-len(r.rest)]))
			r.value(t.parts[1], f.child("1"), depth+1)
			r.keys = outer
		}
	case t.kind == gobArray || t.kind == gobSlice || t.kind == gobMap:
		for i := range r.count() * len(t.parts) {
			r.value(t.parts[i%len(t.parts)], f.child(strconv.Itoa(i%len(t.parts))), depth+1)
		}
	case number == gobInterface:
		if len(r.bytes()) > 0 { // the name of its type
			held := r.typeNumber()
			r.number() // its length
			r.topValue(held, f, depth+1)
		}
	case number == gobString:
		f.add(r.bytes(), r.keys)
	case number == gobBytes || t.kind > gobMap:
		if data := r.bytes(); !f.addGob(data, r.keys, depth+1) {
			for i := range data {
				f.add(data[i:i+1], r.keys)
			}
		}
	default:
		if r.number(); number == gobComplex {
			r.number()
		}
		f.add(before[:len(before)-len(r.rest)], r.keys)
	}
}

func (f *gobField) add(data []byte, keys uint64) {
	if f.values == nil {
		f.values = map[gobValue]int{}
	}
	f.size += len(data)
	f.values[gobValue{keys, digestOfBytes(data)}]++
}
