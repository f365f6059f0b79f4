package frozen

import (
	"bytes"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strings"
)

// witness is what a stamp says of one part of a value, which a type with JSON methods has read and written differently.
// The probes know of stamps only through it. Without a stamp it vouches for nothing, and objects to nothing.
type witness struct {
	probe    *probe // of that part
	writer   *shape // nil if there is no stamp
	reshaped bool   // the stamp is not the reader's

	placed  map[string]*slot // see [witness.place]
	placing int              // the bytes that it has had read
}

func (f *fitting) witnessFor(p *probe) *witness {
	return &witness{probe: p, writer: f.writerHere(), reshaped: f.reshaped, placed: map[string]*slot{}}
}

// writerHere returns the writer's shape of the part that has just been read, or nil if the value has no stamp.
func (f *fitting) writerHere() *shape {
	s := f.writer
	if s != nil {
		for name := range f.dec.StackPointer().Tokens() {
			s, _ = s.step(name)
		}
	}
	return s
}

// shapesAround returns the innermost shapes that a part is known to lie in.
func (w *witness) shapesAround(at path) (writer, reader *shape) {
	writer, reader = w.writer, shapeOf(w.probe.typ).shape
	for i, step := range at {
		name, named := step.(string)
		was, _ := writer.step(name)
		is, _ := reader.step(name)
		if named && w.reshaped && (was == unknownShape || is == unknownShape) {
			was, is = w.place(at[:i+1], writer, reader)
		}
		if was == unknownShape || is == unknownShape {
			break
		}
		writer, reader = was, is
	}
	return writer, reader
}

// nullMayCount is the first two [rules], for a reader that has methods.
func (w *witness) nullMayCount(member path) bool {
	if !w.reshaped {
		return false
	}
	_, field := w.writer.follow(member)
	was, _ := w.writer.follow(member.parent())
	is, _ := shapeOf(w.probe.typ).follow(member.parent())
	return !field.isPlainNil() || is.bare().gainedOver(was.bare()) != nil
}

// mayEraseZero is rule 4, for a member that a type with methods has read and left out. If no field
// of the writer's is named like it, then any at that place may have written it, unless that has another member.
func (w *witness) mayEraseZero(member path) (may bool) {
	if !w.reshaped {
		return false
	}
	writer, reader := w.shapesAround(member.parent())
	named := writer.counterpart(member.name())
	if named != nil && reader.counterpart(named.name) == nil { // the reader's field has another name
		may = named.mayBeOptional(nil) && !reader.contains((*shape).tellsNilFromZero, map[*shape]bool{})
	}
	shown := map[*slot]bool{} // the fields that have members of their own beside it
	if owner, _ := w.writer.follow(member.parent()); owner == writer {
		for name := range member.parent().of(w.probe.given).(map[string]any) {
			shown[writer.counterpart(name)] = true
		}
	}
	eachPair(writer, reader, func(p pair) {
		may = may || p.is != nil && (named == nil && !shown[p.was] || named == p.was) && p.was.mayBeOptional(p.is)
	})
	return may
}

// readsAsZero reports whether a member is all read by its field, and leaves that zero, so that omitzero would leave it out.
// Only a stamp can show that the writer did not have a pointer there. If no field is named like the member, any
// may be its field, and so the reader must have a place for all of the writer's that the member could hold.
func (w *witness) readsAsZero(d divergence) (does bool) {
	if w.writer == nil {
		return false
	}
	data, _ := json.Marshal(d.value) // it came from JSON
	writer, reader := w.shapesAround(d.at.parent())
	named := writer.counterpart(d.at.name())
	if named != nil || covers(reader.pointee(), writer.pointee(), map[[2]*shape]bool{}) || !mayHoldLacking(data, writer, reader) {
		eachPair(writer, reader, func(p pair) {
			does = does || p.is != nil && (named == nil || named == p.was) && p.is.takesForZero(data, p.was)
		})
	}
	return does
}

// mayHoldLacking reports whether some JSON may have a member for a field that the reader lacks.
func mayHoldLacking(data []byte, writer, reader *shape) (may bool) {
	eachPair(writer, reader, func(p pair) {
		name, _ := json.Marshal(p.was.name)
		retyped := p.reader.pointee().kind < kindPointer // as a decimal is to a number, which has no members
		may = may || p.is == nil && !retyped && (p.was.hidden || bytes.Contains(data, name))
	})
	return may
}

func (f *slot) takesForZero(data []byte, writer *slot) bool {
	defer func() { _ = recover() }() // it may be another field's JSON
	if f.kind == kindDropped || losesPointer(writer.shape, f.shape) || !(&slot{shape: f.shape, tag: omitZero}).wouldOmit(data) ||
		checkRules(data, nil, writer.shape, shapeOf(f.typ).shape) != nil {
		return false
	}
	_, err := schemaOf(f.typ).decodeFully(data, reflect.New(f.typ).Interface(), stored, nil, writer.shape)
	return err == nil
}

// fillsIn is rules 3 and 5, for a member that was not stored, and that a type with methods writes.
func (w *witness) fillsIn(d divergence) bool {
	if w.writer == nil || d.how != gained || d.written == nil {
		return false
	}
	writer, reader := w.shapesAround(d.at.parent())
	was, is := writer.counterpart(d.at.name()), reader.counterpart(d.at.name())
	switch {
	case was != nil && is != nil && w.isNewDefault(d, was, is):
		return true
	case !w.reshaped:
		return false
	case was == nil: // any field there may have the member
		return d.written == zeroTime && anyTextBecameTime(writer, reader)
	case is != nil && (is.kind == was.kind || is.nullable()):
		return false
	case was.omits && !was.hidden && was.mayBeOptional(is):
		return true
	}
	return is != nil && is.kind == kindTime && was.kind == kindText
}

var zeroTime = tree([]byte(zeros[kindTime]))

func anyTextBecameTime(writer, reader *shape) (became bool) {
	eachPair(writer, reader, func(p pair) {
		became = became || p.is != nil && p.was.kind == kindText && p.is.kind == kindTime
	})
	return became
}

// mayHideField reports whether a part that cannot be compared, as when it is encrypted, may hold a field that the reader lacks.
func (w *witness) mayHideField(at path) bool {
	if !w.reshaped {
		return false
	}
	writer, reader := w.shapesAround(at)
	return writer != unknownShape && !covers(reader.bareBeside(writer), writer.bareBeside(reader), map[[2]*shape]bool{})
}

func (w *witness) writerDropped(member path) bool {
	if w.writer == nil {
		return false
	}
	s, _ := w.writer.follow(member)
	return s.kind == kindDropped
}

// writerKept reports whether the writer's shape shows that a member holds a part of the value.
func (w *witness) writerKept(member path) bool {
	if w.writer == nil {
		return false
	}
	s, field := w.writer.follow(member)
	own, _ := shapeOf(w.probe.typ).follow(member)
	owner, _ := w.writer.follow(member.parent())
	return s != unknownShape && own == unknownShape && (!owner.pointee().code || field != nil && !field.hidden)
}

// areSurplus reports whether each field that the writer had beside some members has a member of its own. No field is then left that they could hold.
func (w *witness) areSurplus(members []path) bool {
	return w.writer != nil && !slices.ContainsFunc(members, func(m path) bool {
		owner, _ := w.writer.follow(m.parent())
		object := m.parent().of(w.probe.given).(map[string]any)
		return owner.bare().kind != kindStruct || slices.ContainsFunc(owner.bare().fields, func(f *slot) bool {
			_, shown := object[f.name]
			if !shown && !f.omits {
				_, shown = folded(object, f.name)
			}
			return !shown && !f.omits || strings.EqualFold(f.name, m.name())
		})
	})
}

// classOf is the same for the members of one name in one of the writer's structs.
func (w *witness) classOf(member path) string {
	owner, _ := w.writer.follow(member.parent())
	return fmt.Sprintf("%p %s", owner, member.name())
}
