package schema

import "strconv"

// A gob grows by each array or struct that a release adds, though it is zero. So its size does not show that a reader has kept all of it.
// But a gob describes itself, and can be measured field by field. The format is in the documentation of encoding/gob.

// gobField counts the bytes of one field's values, in all the elements of the lists and maps that it lies in.
type gobField struct {
	size   int
	census [256]int32
	within map[string]*gobField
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

// keeps reports whether each field of a stored gob has as many bytes here, or else has all of its bytes and more.
func (f *gobField) keeps(stored *gobField) bool {
	for b, count := range stored.census {
		if f.size != stored.size && f.census[b] < count {
			return false
		}
	}
	for name, inner := range stored.within {
		if !f.child(name).keeps(inner) {
			return false
		}
	}
	return true
}

// gobKeeps reports whether two forms are gobs, and the first [gobField.keeps] the second.
func gobKeeps(form, stored []byte) bool {
	var is, was gobField
	return is.addGob(form, 0) && was.addGob(stored, 0) && is.keeps(&was)
}

// addGob counts a form, and reports whether it is a gob.
func (f *gobField) addGob(form []byte, depth int) (ok bool) {
	stream, _ := cutGob(form)
	if stream == nil {
		return false
	}
	r := gobReader{rest: stream, types: map[int]gobType{}}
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
	switch {
	case depth > maxDigestDepth || number >= gobFirstOwn && t.kind == 0:
		r.fail()
	case t.kind == gobStruct:
		r.eachField(func(field uint64) {
			if field-1 < uint64(len(t.parts)) {
				r.value(t.parts[field-1], f.child(t.names[field-1]), depth+1)
			} else {
				r.fail()
			}
		})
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
	case number == gobBytes || number == gobString || t.kind > gobMap:
		if data := r.bytes(); number == gobString || !f.addGob(data, depth+1) {
			f.add(data)
		}
	default:
		if r.number(); number == gobComplex {
			r.number()
		}
		f.add(before[:len(before)-len(r.rest)])
	}
}

func (f *gobField) add(data []byte) {
	f.size += len(data)
	for _, b := range data {
		f.census[b]++
	}
}
