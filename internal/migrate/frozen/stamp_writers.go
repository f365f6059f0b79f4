package frozen

import (
	"bytes"
	"maps"
	"math"
	"reflect"
	"slices"
	"strconv"
)

// Writers says which of some types, the forms that one value has had, may have written it. If it has no stamp, any may.
//
// A form is ruled out if another has the writer's very shape, or lacks or retypes only some of the fields that it does.
// It must not be tried even if all the others fail: that it reads the value, as a map reads any struct, is just the danger.
//
// The writer need not be among the forms, since free changes, such as a new field, may have been made to it since.
func Writers(data []byte, forms []reflect.Type) []bool {
	may := slices.Repeat([]bool{true}, len(forms))
	_, st := cutStamp(data)
	writer, _ := st.writer(shapeOf(forms[0])) // to decode it will say what is wrong
	if writer == nil {
		return may
	}
	distances := make([]distance, len(forms))
	for i, t := range forms {
		distances[i] = distance{far: map[*slot]bool{}, methods: map[typedField]bool{}, seen: map[[2]*shape]bool{}}
		distances[i].measure(nil, writer, shapeOf(t).shape)
	}
	for i := range forms {
		may[i] = !slices.ContainsFunc(distances, func(other distance) bool { return other.less(distances[i]) })
	}
	return may
}

// distance is how a type differs from the writer of a value.
type distance struct {
	far     map[*slot]bool      // the writer's fields that it lacks or retypes. The whole value is nil.
	inexact bool                // it differs in any way
	unsure  bool                // it has methods where the writer had none, so nothing is known of what it takes there
	bared   bool                // it has lost a pointer or methods
	methods map[typedField]bool // its own types, where both it and the writer have methods
	seen    map[[2]*shape]bool
}

type typedField struct {
	field *slot
	typ   reflect.Type
}

// mayHaveGrown reports whether a form may be the writer after free changes, though another has the writer's very shape.
// A stamp names no type, so that takes two types with methods in one place: the writer may have had either.
func (d distance) mayHaveGrown(exact distance) bool {
	return len(d.far) == 0 && !d.unsure && !d.bared && !maps.Equal(d.methods, exact.methods)
}

func (d distance) less(other distance) bool {
	if d.inexact != other.inexact {
		return other.inexact && !other.mayHaveGrown(d)
	}
	return !d.unsure && !other.unsure && len(d.far) < len(other.far) &&
		!slices.ContainsFunc(slices.Collect(maps.Keys(d.far)), func(f *slot) bool { return !other.far[f] })
}

// measure compares the shapes of one field.
func (d *distance) measure(field *slot, writer, reader *shape) {
	w, r := writer.pointee(), reader.pointee()
	if w.kind == kindDropped {
		return
	}
	d.bared = d.bared || r.kind != kindDropped && (writer != w && reader == r || w.own && !r.own)
	d.inexact = d.inexact || (writer == w) != (reader == r) || w.own != r.own
	if w.own { // its Go fields say too little to rule a form out
		if r.own {
			d.methods[typedField{field, r.typ}] = true
		}
		return
	}
	d.inexact = d.inexact || w.kind != r.kind
	if d.unsure = d.unsure || r.own; r.own || r.kind == kindDropped {
		return
	} else if w.kind != r.kind {
		d.far[field], r = true, missingShape
	}
	if d.seen[[2]*shape{w, r}] {
		return
	}
	d.seen[[2]*shape{w, r}] = true
	if w.elem != nil && r.elem != nil {
		d.measure(field, w.elem, r.elem)
	} else if w.elem != nil {
		d.measure(field, w.elem, missingShape)
	}
	d.inexact = d.inexact || r.gainedOver(w) != nil
	for _, f := range w.fields {
		if own := r.field(f.name); own != nil {
			d.inexact = d.inexact || own.omits != f.omits || own.quoted != f.quoted
			d.measure(f, f.shape, own.shape)
		} else if f.kind != kindDropped {
			d.far[f], d.inexact = true, true
			d.measure(f, f.shape, missingShape)
		}
	}
}

// missingShape stands for a field that a type lacks.
var missingShape = &shape{}

// HasShapeOf reports whether a stored value was written by a type with the very shape of another.
func HasShapeOf(data []byte, t reflect.Type) bool {
	return bytes.Equal(ShapeIn(data), shapeOf(t).stored)
}

// SurelyFits reports whether a value's stamp alone shows that a type can read it.
func SurelyFits(data []byte, t reflect.Type) bool { return shapeOf(t).complete && HasShapeOf(data, t) }

// narrows reports whether a number, a list or a map may not take all that another of its kind does.
func narrows(reader, writer *shape) bool {
	r, w := reflect.Kind(reader.detail), reflect.Kind(writer.detail)
	if reader.kind == kindList {
		return reader.detail != 0 && reader.detail != writer.detail
	}
	takes, gives := ranges[r], ranges[w]
	return r != w && (gives.bits == 0 || takes.bits < gives.bits || gives.negative && !takes.negative || gives.fractions && !takes.fractions)
}

// ranges says what each kind of number or key holds exactly. A string is a json.Number, or a key.
var ranges = map[reflect.Kind]struct {
	bits                int // without the sign
	negative, fractions bool
}{
	reflect.Int8: {7, true, false}, reflect.Int16: {15, true, false}, reflect.Int32: {31, true, false}, reflect.Int64: {63, true, false},
	reflect.Uint8: {bits: 8}, reflect.Uint16: {bits: 16}, reflect.Uint32: {bits: 32}, reflect.Uint64: {bits: 64},
	reflect.Int: {strconv.IntSize - 1, true, false}, reflect.Uint: {bits: strconv.IntSize},
	reflect.Float32: {24, true, true}, reflect.Float64: {53, true, true}, reflect.String: {math.MaxInt, true, true},
}

func covers(reader, writer *shape, seen map[[2]*shape]bool) bool {
	if reader == writer || seen[[2]*shape{reader, writer}] || reader.kind == kindDropped || writer.kind == kindDropped {
		return true
	}
	seen[[2]*shape{reader, writer}] = true
	switch {
	case reader.kind == kindPointer && writer.kind != kindPointer:
		return covers(reader.elem, writer, seen)
	case reader.kind != writer.kind || !reader.code && narrows(reader, writer):
		return false
	case writer.elem != nil:
		return covers(reader.elem, writer.elem, seen)
	}
	return !slices.ContainsFunc(writer.fields, func(w *slot) bool {
		if own := reader.field(w.name); own != nil {
			return (!w.hidden || own.kind == w.kind) && !covers(own.shape, w.shape, seen) // a library may retype what it hides
		}
		return w.kind != kindDropped && (!w.hidden || len(reader.fields) < len(writer.fields)) // a hidden one may be renamed
	})
}
