package schema

import (
	"bytes"
	"fmt"
	"maps"
	"reflect"
	"slices"
)

// A pointer reads an omitted zero as nil, as a program that turns an int into a *int expects. Were that saved as a nil like any other, then by
// rule 3 of the [rules] the release that wrote the zero could never read it again. So the stamp lists the fields in which each
// omitted nil has only taken the place of an omitted zero. The list has the form of that in stamp_unset.go.

// Replacing returns a value of some type, fresh from its encoding, with what its stamp inherits from the stored value that it replaces.
func Replacing(old, data []byte, t reflect.Type) []byte {
	own := shapeOf(t)
	data = own.withoutFormerZeros(old, data)
	oldValue, was := cutStamp(old)
	if len(was.shape) == 0 || len(was.formerZeros) == 0 && bytes.Equal(was.shape, own.stored) {
		return data
	}
	value, st := cutStamp(data)
	writer, err := was.writer(own)
	if err != nil || len(st.shape) == 0 {
		return data
	}
	s := succession{vouched: map[*slot]bool{}}
	s.inherited, _ = listedIn(was.formerZeros, writer) // if that is damaged, it vouches for nothing
	concerned := false
	eachPair(writer, own.shape, func(p pair) { concerned = concerned || p.is != nil && s.follows(p.was, p.is) })
	if !concerned {
		return data
	}
	s.within(writer, own.shape, tree(oldValue), tree(value))
	s.doubtUnseen(own, old, data)
	st.formerZeros = own.list(s.vouched)
	return st.on(value)
}

// omitsZeroOf reports whether a field is such as a pointer's former zero may have been in.
func (f *slot) omitsZeroOf(pointer *slot) bool { return f.omits && f.kind == pointer.pointee().kind }

type succession struct {
	inherited map[*slot]bool // the old value's list
	vouched   map[*slot]bool // false once one nil has been found that was no zero
}

// follows reports whether a field's omitted nil would stand for the zero that an old field has omitted.
func (s *succession) follows(old, f *slot) bool {
	return old != nil && old.omits && f.kind == kindPointer && f.omits && (s.inherited[old] || old.kind == f.elem.kind && !old.nullable())
}

// doubtUnseen is for the nils that the JSON need not show, as beneath a marshaler. Each must have been at the same place in the old Go value.
func (s *succession) doubtUnseen(own described, old, data []byte) {
	if !slices.ContainsFunc(own.allFields, func(f *slot) bool { return s.vouched[f] && f.mayBeUnsetUnseen() }) {
		return
	}
	before, oldErr := own.placesUnset(old)
	after, err := own.placesUnset(data)
	if oldErr != nil || err != nil { // as when the old value took a conversion
		maps.DeleteFunc(s.vouched, func(f *slot, _ bool) bool { return f.mayBeUnsetUnseen() })
	}
	for place, f := range after {
		if before[place] != f {
			delete(s.vouched, f)
		}
	}
}

// placesUnset reads a stored value, and returns the fields that [described.unsetIn] would list, by their places in it.
func (d described) placesUnset(data []byte) (map[string]*slot, error) {
	value, places := reflect.New(d.typ), map[string]*slot{}
	if err := Decode(data, value.Interface()); err != nil {
		return nil, err
	}
	data, _ = cutStamp(data)
	w := newWalker(schemaOf(d.typ).sharedWith(value.Elem(), data, stored), false)
	w.at = []string{}
	w.visit = func(f *slot, _ *shape, v reflect.Value) bool {
		unset := f.isUnsetUnseen(v)
		if unset {
			places[fmt.Sprintf("%q", append(w.at, f.name))] = f
		}
		return !unset
	}
	w.within(&slot{}, d.shape, value.Elem(), maxSteps)
	return places, nil
}

// within reads the new JSON beside the old. Where nothing stood before, oldShape is [unknownShape].
func (s *succession) within(oldShape, newShape *shape, old, value any) {
	oldMembers, _ := old.(map[string]any)
	oldList, _ := old.([]any)
	inner := func(name string) *shape {
		shape, f := oldShape.step(name)
		if oldMembers[name] == nil && (f == nil || f.kind != kindStruct) { // an omitted struct is all zeros
			return unknownShape
		}
		return shape
	}
	switch value := value.(type) {
	case []any:
		for i, element := range value {
			was, _ := oldShape.step("")
			is, _ := newShape.step("")
			if i < len(oldList) && oldList[i] != nil {
				s.within(was, is, oldList[i], element)
			} else {
				s.within(unknownShape, is, nil, element)
			}
		}
	case map[string]any:
		for name, member := range value {
			is, _ := newShape.step(name)
			s.within(inner(name), is, oldMembers[name], member)
		}
		for _, f := range newShape.bare().fields {
			if _, written := value[f.name]; written || f.hidden {
				continue
			} else if f.kind == kindStruct {
				s.within(inner(f.name), f.shape, oldMembers[f.name], map[string]any{})
			}
			_, was := oldShape.step(f.name)
			_, had := oldMembers[f.name]
			soFar, met := s.vouched[f]
			s.vouched[f] = (soFar || !met) && !had && s.follows(was, f)
		}
	}
}
