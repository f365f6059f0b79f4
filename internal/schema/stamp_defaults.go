package schema

import (
	"encoding/json"
	"reflect"
)

// An unmarshaler may give a default to a member that is left out. That is right for a field which the writer lacked. But
// if the writer had the field, it left out a zero, and rule 5 of the [rules] applies.

// isNewDefault is for a member that was not stored and is written, and the two releases' fields for it.
//
// A field may also be worked out from the clock, by the very program that saved it. That takes methods on the writer's side,
// and such a field does not become zero for being given one.
func (w *witness) isNewDefault(d divergence, was, is *slot) bool {
	if was.cache || was.kind == kindDropped || !was.omits && !was.hidden || !is.holdsMoreThan(was, d.written) {
		return false
	}
	return !was.code || w.heedsZero(d.at, is) || !was.hidden && w.hasGainedMethods(d.at.parent())
}

// holdsMoreThan reports whether a field that is written so holds something else than what another has omitted.
func (f *slot) holdsMoreThan(omitted *slot, written any) bool {
	if omitted.tellsNilFromZero() && f.tellsNilFromZero() {
		return true
	}
	data, _ := json.Marshal(written) // it came from JSON
	if text, ok := written.(string); ok && f.quoted {
		data = []byte(text)
	}
	value := reflect.New(pointee(f.typ)).Interface()
	return !empty(written) && json.Unmarshal(data, value) == nil && !isAsZero(value)
}

func (w *witness) hasGainedMethods(object path) bool {
	writer, reader := w.shapesAround(object)
	return reader.pointee().own && !writer.pointee().own || reader.bare().own && !writer.bare().own
}

// heedsZero reports whether an absent member is read otherwise than its field's zero would be.
func (w *witness) heedsZero(member path, f *slot) (heeds bool) {
	if w.probe.spent() {
		return false
	}
	small, at := w.probe.narrowed(member)
	defer func() { _, w.probe.bytes = recover(), w.probe.bytes+small.bytes }() // a marshaler need not expect a zero
	object := at.parent().of(small.given).(map[string]any)
	delete(object, at.name())
	absent, _ := small.try()
	again, _ := small.try()
	zero, _ := json.Marshal(reflect.New(f.typ).Interface())
	if object[at.name()] = tree(zero); f.quoted && takesQuotes(f.typ) {
		object[at.name()] = string(zero)
	}
	given, ok := small.try()
	return ok && absent != nil && identical(absent, again) && !identical(absent, given)
}
