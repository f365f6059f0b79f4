package schema

import (
	"encoding/binary"
	"math"
	"reflect"
	"slices"
	"sync"
)

// A marshaler may leave a field out because it is zero, because it has its default, or always. A reader that gives it a default is
// wrong only in the first case, and the JSON does not tell them apart. So from cluster version 9 the stamp says what such fields held:
//
//	for each that is not all zero: its place in [shape.slots] (uvarint) | digest of its values, in any order (4)
//
// Rule 5 of the [rules] does not apply to a field that is read with those very values. This part refuses nothing.

// mayOmitValue reports whether a struct's marshaler may leave a field out that is not zero.
func (s *shape) mayOmitValue(f *slot) bool {
	return (f.hidden || f.omits) && f.canBeSummed() && has(s.typ, jsonMarshaler) && s.writesObject()
}

// canBeSummed takes only what has a size that its type bounds, since many elements may lead to one list. A time's fields differ for one instant.
func (f *slot) canBeSummed() bool {
	return !f.cache && !anyTypeIn(f.typ, map[reflect.Type]bool{}, func(t reflect.Type) bool {
		return t.ConvertibleTo(timeType) || nullable(t) && (t.Kind() != reflect.Pointer || t.Elem().Kind() >= reflect.Array && t.Elem().Kind() != reflect.String)
	})
}

// summed has the fields of a type that are to be summed up, as true, and those that only lead to them, as false.
type summed map[*slot]bool

func (d described) summing(wanted func(*shape, *slot) bool) summed {
	fields := summed{}
	d.contains(func(s *shape) bool {
		for _, f := range s.fields {
			if wanted(s, f) {
				fields[f] = true
			}
		}
		return false
	}, map[*shape]bool{})
	for _, outer := range d.allFields {
		if outer.hidden && leadsToMap(outer.typ) { // which other goroutines may write. To sum up a field only elsewhere would vouch for too much.
			for _, f := range outer.slots(map[*shape]bool{}) {
				delete(fields, f)
			}
		}
	}
	for _, outer := range d.allFields {
		if !fields[outer] && !outer.cache && slices.ContainsFunc(outer.slots(map[*shape]bool{}), func(f *slot) bool { return fields[f] }) {
			fields[outer] = false
		}
	}
	return fields
}

// sums adds up the values of some fields. It enters no other, and none that leads where another has.
func (d described) sums(v reflect.Value, fields summed) map[*slot]uint64 {
	sums, seen := map[*slot]uint64{}, visits{}
	d.walk(v, false, func(f *slot, _ *shape, v reflect.Value) bool {
		counts, entered := fields[f]
		if counts && v.IsValid() {
			sums[f] += sumOfValue(v)
		}
		if kind := v.Kind(); entered && (kind == reflect.Pointer || kind == reflect.Slice || kind == reflect.Map) {
			return seen.first(v.UnsafePointer(), v.Type())
		}
		return entered
	})
	return sums
}

// sumOfValue is 0 for a zero. It takes that of a field that [slot.canBeSummed], which may be unexported and not addressable.
func sumOfValue(v reflect.Value) (sum uint64) {
	switch kind := v.Kind(); {
	case vacant(v):
		return 0
	case v.CanInt():
		sum = uint64(v.Int())
	case v.CanUint():
		sum = v.Uint()
	case v.CanFloat():
		sum = math.Float64bits(v.Float())
	case kind == reflect.String:
		sum = digestOfBytes([]byte(v.String()))
	case kind == reflect.Pointer:
		sum = sumOfValue(v.Elem())
	case kind == reflect.Array:
		for i := range v.Len() {
			sum = mix(sum, sumOfValue(v.Index(i)))
		}
	case kind == reflect.Struct:
		for i := range v.NumField() {
			if mayHoldData(v.Type().Field(i)) {
				sum = mix(sum, sumOfValue(v.Field(i)))
			}
		}
	}
	return mix(sum, notNil)
}

var omissibles sync.Map // of summed, by reflect.Type

// WithHeldValues takes a value and its stamped form, and returns that with those digests.
func WithHeldValues(data []byte, value any) []byte {
	v, _ := addressable(value) // it has been encoded
	own := shapeOf(v.Type())
	if own.complete || len(ShapeIn(data)) == 0 {
		return data
	}
	fields, known := omissibles.Load(own.typ)
	if !known {
		fields, _ = omissibles.LoadOrStore(own.typ, own.summing((*shape).mayOmitValue))
	}
	if len(fields.(summed)) == 0 {
		return data
	}
	sums := own.sums(v, fields.(summed))
	data, st := cutStamp(data)
	for i, f := range own.allFields {
		if sums[f] != 0 {
			st.held = binary.BigEndian.AppendUint32(binary.AppendUvarint(st.held, uint64(i)), digestOfSum(sums[f]))
		}
	}
	return st.on(data)
}

// readAsHeld reports whether what has been read has the digest that a list gives for one of its writer's fields.
func readAsHeld(list []byte, writer *shape, was *slot, read reflect.Value) bool {
	digest := digestAt(list, slices.Index(writer.slots(map[*shape]bool{}), was))
	if digest == 0 {
		return false
	}
	reader, namesakes := shapeOf(read.Type()), map[*slot]bool{}
	eachPair(writer, reader.shape, func(p pair) {
		if p.was == was && p.is != nil && p.is == namesake(was, p.writer, p.reader) {
			namesakes[p.is] = p.is.canBeSummed()
		}
	})
	var total uint64
	for _, sum := range reader.sums(read, reader.summing(func(_ *shape, f *slot) bool { return namesakes[f] })) {
		total += sum
	}
	return digestOfSum(total) == digest
}

// digestAt returns 0 if the list has none for a place, or is damaged.
func digestAt(list []byte, place int) uint32 {
	for i, n := binary.Uvarint(list); n > 0 && len(list) >= n+4; i, n = binary.Uvarint(list) {
		if i == uint64(place) {
			return binary.BigEndian.Uint32(list[n:])
		}
		list = list[n+4:]
	}
	return 0
}

// heldValues is that part of a stamp, beside what is being read.
type heldValues struct {
	list   []byte
	read   any // a pointer
	judged map[*slot]bool
}

func (h *heldValues) cameBack(writer *shape, was *slot) bool {
	if len(h.list) == 0 {
		return false
	} else if h.judged == nil {
		h.judged = map[*slot]bool{}
	}
	if _, judged := h.judged[was]; !judged {
		h.judged[was] = readAsHeld(h.list, writer, was, reflect.ValueOf(h.read).Elem())
	}
	return h.judged[was]
}
