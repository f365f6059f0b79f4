package frozen

import (
	"encoding/json"
	"reflect"
	"slices"
)

// Where a member is named like none of a struct's fields, the [rules] must allow for its being any of them. That refuses
// too much. But this program's own types are at hand, and can be asked which field they give a member to.

// keepsUnset reports whether a struct reads a writer's member into a field that is nil without it.
func (s *shape) keepsUnset(was *slot, writer *shape) bool {
	s = s.pointee()
	return !was.hidden && s.own && slices.ContainsFunc(successors(was, writer, s), func(f *slot) bool {
		return f.kind == kindPointer && slices.Contains(s.fields, f) && s.pointsWith(was.name, f)
	})
}

// pointsWith reports whether a member of some name is what makes a pointer other than nil.
func (s *shape) pointsWith(name string, pointer *slot) (does bool) {
	defer func() { _ = recover() }()
	isNil := func(members map[string]any) bool {
		data, _ := json.Marshal(members)
		value := reflect.New(s.typ)
		_ = json.Unmarshal(data, value.Interface()) // it may miss other members
		return value.Elem().FieldByIndex(pointer.index).IsNil()
	}
	sample := reflect.New(pointer.typ.Elem())
	if v := sample.Elem(); v.CanInt() && !pointer.elem.own { // a zero may be a step that never ends
		v.SetInt(1)
	}
	return isNil(map[string]any{}) && !isNil(map[string]any{name: sample.Interface()})
}

// place returns the two releases' shapes for a member that one of them has no name for, or [unknownShape].
func (w *witness) place(member path, writer, reader *shape) (_, _ *shape) {
	name := member.name()
	_, is := reader.step(name)
	if is == nil {
		key := member.key() // the elements of a list may be of different kinds, so none stands for another
		if _, asked := w.placed[key]; !asked && w.placing < probeBytes/4+4*w.probe.size {
			object, _ := json.Marshal(member.parent().find(w.probe.given)) // it came from JSON
			w.placed[key], w.placing = reader.pointee().fieldThatWrites(name, object), w.placing+len(object)
		}
		is = w.placed[key]
	}
	if is == nil {
		return unknownShape, unknownShape
	} else if was, _ := writer.step(name); was != unknownShape {
		return was, is.shape
	}
	for _, was := range writer.pointee().fields {
		if namesake(was, writer.pointee(), reader) == is {
			return was.shape, is.shape
		}
	}
	return unknownShape, unknownShape
}

// fieldThatWrites has a struct read an object. It returns the one field that is then written, by itself, just as a member is. It
// returns nil if there is no such field, or if the member has no members within it, since too many could be written so.
func (s *shape) fieldThatWrites(name string, object []byte) (only *slot) {
	defer func() { _ = recover() }()
	if s.kind != kindStruct || !s.own {
		return nil
	}
	value := reflect.New(s.typ)
	if json.Unmarshal(object, value.Interface()) != nil {
		return nil
	}
	data, _ := json.Marshal(value.Interface())
	members, _ := tree(data).(map[string]any)
	var found []*slot
	for _, f := range s.fields {
		if !f.cache && f.innermost().kind == kindStruct && writtenAs(exposed(value.Elem().FieldByIndex(f.index)), members[name]) {
			found = append(found, f)
		}
	}
	if len(found) != 1 {
		return nil
	}
	return found[0]
}

// writtenAs reports whether a value is written as a list or an object, but for the members that differ at each write.
func writtenAs(v reflect.Value, member any) bool {
	write := func() ([]byte, error) { return json.Marshal(v.Addr().Interface()) }
	first, err := write()
	if kind := reflect.ValueOf(member).Kind(); err != nil || empty(member) || kind != reflect.Map && kind != reflect.Slice {
		return false
	}
	varies := variation{write: write, first: first}
	varies.learn(1)
	var found divergences
	found.find(member, varies.inOrderOf(member, tree(first)), nil)
	return !slices.ContainsFunc(found, func(d divergence) bool { return d.how != changed || len(d.at) == 0 || !varies.excuses(d) })
}
