package frozen

import (
	"encoding/json"
	"math"
	"reflect"
)

// An unmarshaler may give a default to a member that is left out. That is right for a field which the writer lacked. But
// if the writer had the field, it left out a zero, and rule 5 of the [rules] applies.

// isNewDefault is for a member that was not stored and is written, and the two releases' fields for it.
//
// A field may also be worked out from the clock, by the very program that saved it. That takes methods on the writer's side,
// and such a field is the same whatever it is given. A default yields to a zero, or at least to another value.
func (w *witness) isNewDefault(d divergence, was, is *slot) bool {
	if was.cache || was.kind == kindDropped || !was.omits && !was.hidden || !is.holdsMoreThan(was, d.written) {
		return false
	}
	value := reflect.New(is.typ)
	if !was.code || w.heeds(d.at, is, value) {
		return true
	}
	return !was.hidden && (w.hasGainedMethods(d.at.parent()) || is.decodeTree(d.written, value.Interface()) && stepUp(value) && w.heeds(d.at, is, value))
}

// holdsMoreThan reports whether a field that is written so holds something else than what another has omitted.
func (f *slot) holdsMoreThan(omitted *slot, written any) bool {
	if omitted.tellsNilFromZero() && f.tellsNilFromZero() {
		return true
	}
	value := reflect.New(pointee(f.typ)).Interface()
	return !empty(written) && f.decodeTree(written, value) && !isAsZero(value)
}

// decodeTree reports whether it could decode a field's member.
func (f *slot) decodeTree(member, into any) bool {
	data, _ := json.Marshal(member) // it came from JSON
	if text, ok := member.(string); ok && f.quoted {
		data = []byte(text)
	}
	return json.Unmarshal(data, into) == nil
}

// stepUp changes a value a little, and reports whether it could. It makes no zero or negative number of a positive one, which may be a loop's step.
func stepUp(v reflect.Value) bool {
	switch kind := v.Kind(); {
	case kind == reflect.Pointer && !v.IsNil():
		if v.Elem().Kind() == reflect.Bool {
			return disturb(v.Elem(), 1)
		}
		return stepUp(v.Elem())
	case v.CanInt() && !v.OverflowInt(v.Int()+1) && v.Int() < math.MaxInt64:
		v.SetInt(v.Int() + 1)
	case v.CanUint() && !v.OverflowUint(v.Uint()+1) && v.Uint() < math.MaxUint64:
		v.SetUint(v.Uint() + 1)
	case v.CanFloat():
		v.SetFloat(v.Float() + 1)
	case kind == reflect.String:
		v.SetString(v.String() + "1")
	case isTime(v):
		return disturb(v, 1)
	case kind == reflect.Slice && v.Len() > 0:
		v.Set(reflect.Append(v, v.Index(0)))
	default:
		return false
	}
	return true
}

func (w *witness) hasGainedMethods(object path) bool {
	writer, reader := w.shapesAround(object)
	return reader.pointee().own && !writer.pointee().own || reader.bare().own && !writer.bare().own
}

// heeds reports whether an absent member is read otherwise than it would be with what a pointer points to.
// To refuse a value that the field's own type takes is to heed it, unless that is zero.
func (w *witness) heeds(member path, f *slot, value reflect.Value) (heeds bool) {
	if w.probe.spent() {
		return false
	}
	small, at := w.probe.narrowed(member)
	defer func() { _, w.probe.bytes = recover(), w.probe.bytes+small.bytes }() // a marshaler need not expect the value
	data, err := json.Marshal(value.Interface())
	if err != nil || json.Unmarshal(data, reflect.New(f.typ).Interface()) != nil {
		return false
	}
	object := at.parent().of(small.given).(map[string]any)
	delete(object, at.name())
	absent, _ := small.try()
	if object[at.name()] = tree(data); f.quoted && takesQuotes(f.typ) {
		object[at.name()] = string(data)
	}
	given, ok := small.try()
	delete(object, at.name())
	again, _ := small.try() // last, so that a tick of the clock shows here
	return absent != nil && small.identical(absent, again) && (ok && !small.identical(absent, given) || !ok && !value.Elem().IsZero())
}
