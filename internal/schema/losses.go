package schema

import (
	"bytes"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
)

// lost reports what a type that decodes itself has lost of some stored JSON, which it has read
// as a value, and written again in another way.
func (f *fitting) lost(p *probe, value any, again []byte) error {
	var (
		varies      = variation{write: func() ([]byte, error) { return p.marshal(value) }, first: again}
		found, lost divergences
	)
	p.writer, p.reshaped, p.verdicts, p.placed = f.writerHere(), f.reshaped, &f.verdicts, map[string]*slot{}
	varies.learn(1) // which is cheaper than to probe a list that has only moved
	for first := true; first || len(lost) > 0 && varies.learn(maxWrites); first = false {
		found = nil
		found.find(p.given, varies.inOrderOf(p.given, tree(again)), nil)
		lost = p.withoutDerived(slices.DeleteFunc(p.losses(found), func(d divergence) bool { return varies.excuses(d) && !p.mayHideField(d.at) }))
	}
	f.noteGaps(found)
	gainers := p.gainers(found)
	for _, d := range lost {
		if varies.excuses(d) {
			return &UnknownField{In: p.typ, because: "lacks or has retyped a field that its writer had, which may lie in a part that it writes differently each time"}
		} else if d.how == changed || gainers[d.at.parent().spot()] {
			return fmt.Errorf("the unmarshaler of %v reads the stored value as another, as if a part were renamed or retyped", p.typ)
		}
		if f.unknown.add(d.at.name(), p.typ); f.unknown.count == 1 && p.unchecked[d.at.spot()] {
			f.unknown.first.because = fmt.Sprintf("does not write the stored %.64q where it is empty, and those are too many to check that it reads them: if it does, have it write them", d.at.name())
		}
	}
	if i := slices.IndexFunc(found, p.fillsIn); i >= 0 {
		return &UnknownField{Name: found[i].at.name(), In: p.typ, because: fmt.Sprintf(writesValueForNone, found[i].at.name())}
	}
	return nil
}

// losses returns the divergences at which something that was stored is no longer there.
func (p *probe) losses(found divergences) divergences {
	p.echo(found)
	p.unchecked = map[spot]bool{}
	gainers := p.gainers(found)
	return slices.DeleteFunc(slices.Clone(found), func(d divergence) bool {
		switch {
		case d.how == gained:
			return true
		case d.how == changed:
			return p.markedDerived(d.at) && d.at.in(p.typ) == nil
		case p.markedDerived(d.at) || d.isDropped(p.typ):
			return true
		case d.value == nil && !gainers[d.at.parent().spot()] && !p.nullMayCount(d.at): // unless it was renamed, it has no value to lose
			return true
		}
		// Either omitempty has left it out, or the type does not know it, and it may be a pointer's false.
		if p.mayEraseZero(d.at) {
			return false
		} else if !empty(d.value) {
			return p.readsAsZero(d) && p.knows(d.at)
		}
		spent := p.spent()
		known := p.knows(d.at)
		if spent && !known {
			p.unchecked[d.at.spot()] = true
		}
		return known
	})
}

// readsAsZero reports whether a member is all read by its field, and leaves that zero, so that omitzero would leave it out.
// Only a stamp can show that the writer did not have a pointer there. If no field is named like the member, any
// may be its field, and so the reader must have a place for all of the writer's that the member could hold.
func (p *probe) readsAsZero(d divergence) (does bool) {
	if p.writer == nil {
		return false
	}
	data, _ := json.Marshal(d.value) // it came from JSON
	writer, reader := p.shapesAround(d.at.parent())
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
	return f.kind != kindDropped && !losesPointer(writer.shape, f.shape) && (&slot{shape: f.shape, tag: omitZero}).wouldOmit(data) &&
		checkRules(data, nil, writer.shape, shapeOf(f.typ).shape) == nil && schemaOf(f.typ).decodeFully(data, reflect.New(f.typ).Interface(), stored, nil, writer.shape) == nil
}

// markedDerived reports whether a path leads to, or through, a member that its writer has found to be derived.
func (e evidence) markedDerived(at path) bool {
	for ; len(e.derived) > 0 && len(at) > 0; at = at.parent() {
		if e.derived[at.spot()] {
			return true
		}
	}
	return false
}

// gainers are the objects that have gained a member, as one does by a rename.
func (p *probe) gainers(ds divergences) map[spot]bool {
	objects := map[spot]bool{}
	for _, d := range ds {
		if d.how == gained && !p.writerDropped(d.at) {
			objects[d.at.parent().spot()] = true
		}
	}
	return objects
}

// mayHideField reports whether a part that cannot be compared, as when it is encrypted, may hold a field that the reader lacks.
func (p *probe) mayHideField(at path) bool {
	if !p.reshaped {
		return false
	}
	writer, reader := p.shapesAround(at)
	return writer != unknownShape && !covers(reader.bareBeside(writer), writer.bareBeside(reader), map[[2]*shape]bool{})
}

// shapesAround returns the innermost shapes that a part is known to lie in.
func (p *probe) shapesAround(at path) (writer, reader *shape) {
	writer, reader = p.writer, shapeOf(p.typ).shape
	for i, step := range at {
		name, named := step.(string)
		w, _ := writer.step(name)
		r, _ := reader.step(name)
		if named && p.reshaped && (w == unknownShape || r == unknownShape) {
			w, r = p.place(at[:i+1], writer, reader)
		}
		if w == unknownShape || r == unknownShape {
			break
		}
		writer, reader = w, r
	}
	return writer, reader
}

func (p *probe) writerDropped(member path) bool {
	if p.writer == nil {
		return false
	}
	s, _ := p.writer.follow(member)
	return s.kind == kindDropped
}

// nullMayCount is the first two [rules], for a reader that has methods.
func (p *probe) nullMayCount(member path) bool {
	if !p.reshaped {
		return false
	}
	_, field := p.writer.follow(member)
	was, _ := p.writer.follow(member.parent())
	is, _ := shapeOf(p.typ).follow(member.parent())
	return !field.isPlainNil() || is.bare().gainedOver(was.bare()) != nil
}

func (p path) parent() path { return p[:len(p)-1] }

// isDropped reports whether a lacking member is that of a [Dropped] field in t. A marshaler may give the JSON
// another outline than the type has. The field's struct is then known by the other members that it has written.
func (d divergence) isDropped(t reflect.Type) bool {
	if d.at.dropped(t) {
		return true
	}
	object, _ := d.written.(map[string]any)
	return anyStructIn(t, func(t reflect.Type) bool {
		fields := placesOf(t)
		return slices.ContainsFunc(fields, func(f place) bool { return f.name == d.at.name() && t.FieldByIndex(f.index).Type == droppedType }) &&
			!slices.ContainsFunc(fields, func(f place) bool {
				_, written := object[f.name]
				return f.exported && !f.optional && f.name != "-" && !written
			})
	}) && !d.at.parent().leadsToAnotherStruct(t, d.at.name())
}

// leadsToAnotherStruct reports whether the path leads to a struct in t that encoding/json could write, and that has no field of some name.
func (p path) leadsToAnotherStruct(t reflect.Type, name string) bool {
	t = p.in(t)
	return t != nil && pointee(t).Kind() == reflect.Struct && (path{name}).in(t) == nil &&
		!slices.ContainsFunc(placesOf(pointee(t)), func(f place) bool { return !f.exported })
}

// anyStructIn is [anyTypeIn] for structs.
func anyStructIn(t reflect.Type, is func(reflect.Type) bool) bool {
	return anyTypeIn(t, map[reflect.Type]bool{}, func(t reflect.Type) bool { return t.Kind() == reflect.Struct && is(t) })
}

// anyTypeIn reports whether something is true of a type, or of one within it.
func anyTypeIn(t reflect.Type, seen map[reflect.Type]bool, is func(reflect.Type) bool) bool {
	if seen[t] {
		return false
	}
	seen[t] = true
	switch t.Kind() {
	case reflect.Pointer, reflect.Slice, reflect.Array, reflect.Map:
		return is(t) || anyTypeIn(t.Elem(), seen, is)
	case reflect.Struct:
		for f := range t.Fields() {
			if mayHoldData(f) && anyTypeIn(f.Type, seen, is) {
				return true
			}
		}
	}
	return is(t)
}
