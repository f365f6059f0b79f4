package frozen

import (
	"bytes"
	"reflect"
	"slices"
	"strings"
	"sync"
)

// maxDeclared bounds the namesakes that [judgement.declared] asks about, since its work grows as the square of their number.
const maxDeclared = 32

// declared reports whether an unmarshaler decodes each of some namesakes into a Go number or string. It finds
// that out without giving it another value, on which a loop of its own might never end. The member is given three times:
// as it is, as JSON of another kind, and as it is again. encoding/json objects to the second, and goes on to the third.
//
// Such a member can be marked as kept at no risk. A reader with that unmarshaler would not take it for derived either: see [probe.notices].
func (j *judgement) declared(c coding, data []byte, group []member) bool {
	if slices.ContainsFunc(group, func(m member) bool { return !m.mayBeRepeated(data, c.typ) }) || !objectsToKind(c, data, group) {
		return false
	}
	if len(group) > 1 { // the elements may be of different kinds, so none stands for another
		work := len(group) * len(data)
		if len(group) > maxDeclared || j.singly+work > singlyBytes {
			return false
		}
		if j.singly += work; slices.ContainsFunc(group, func(m member) bool { return !objectsToKind(c, data, []member{m}) }) {
			return false
		}
	}
	j.bytes += len(data) // as for the try that it has spared
	return true
}

// mayBeStep reports whether the other tries might make a step of zero of some namesakes. Only then is [judgement.declared] the smaller risk: an
// unmarshaler that goes on after an error, as to an earlier form, takes all its numbers for zero. It also marks a member that is decoded and ignored.
// A number is at risk if it would be [altered] to another, and a name if the value holds something else for it, or if there is no number to lose.
func mayBeStep(data []byte, group, all []member, held func() holdings) bool {
	numbers, digits := map[string]bool{}, false
	for _, m := range all {
		if m.like != group[0].like && m.isNumber(data) {
			numbers[string(data[m.named+1:m.end])] = true
		}
		digits = digits || m.leaf && m.lastDigit(data) >= 0
	}
	return slices.ContainsFunc(group, func(m member) bool {
		if m.isName(data) {
			return !digits || held()[holding{unquote(data[m.named+1 : m.end]), textMark}] == 0
		}
		return m.isNumber(data) && !m.surplus && numbers[string(m.altered(data, len(group) > 1)[m.named+1-m.start:])]
	})
}

// mayBeRepeated is true of a number or a name, unless an inner unmarshaler might be handed the other kind and take it for zero.
// A text with digits is often a time, whose error would end the decoding halfway. A surplus member may deserve [derivedMark].
func (m member) mayBeRepeated(data []byte, outer reflect.Type) bool {
	if m.owner.IsValid() {
		outer = m.owner.Type()
	}
	return !m.surplus && (m.isNumber(data) || m.isName(data)) && !hasInnerUnmarshaler(pointee(outer))
}

func (m member) isNumber(data []byte) bool {
	first := data[m.named+1]
	return first == '-' || isDigit(first)
}

func (m member) isName(data []byte) bool { return data[m.named+1] == '"' && m.lastDigit(data) < 0 }

func objectsToKind(c coding, data []byte, members []member) bool {
	defer func() { _ = recover() }()
	_, err := c.read(replaced(data, members, func(m member) []byte {
		other := []byte("true")
		if m.isNumber(data) {
			other = slices.Concat([]byte(`"`), data[m.named+1:m.end], []byte(`"`))
		}
		own := data[m.start:m.end]
		return bytes.Join([][]byte{own, slices.Concat(data[m.start:m.named+1], other), own}, []byte(","))
	}))
	// This goes by the text, since the error may have been wrapped with %v. One that objects to any repeated name says something else, even if it then tries another form.
	return err != nil && (strings.Contains(err.Error(), "json: cannot unmarshal bool ") || strings.Contains(err.Error(), "json: cannot unmarshal string "))
}

var innerUnmarshalers sync.Map // of bool, by reflect.Type

// hasInnerUnmarshaler reports whether some part of a type, other than a time, decodes itself or may do so.
func hasInnerUnmarshaler(t reflect.Type) bool {
	found, known := innerUnmarshalers.Load(t)
	if !known {
		found, _ = innerUnmarshalers.LoadOrStore(t, unmarshalerWithin(t, map[reflect.Type]bool{t: true}))
	}
	return found.(bool)
}

func unmarshalerWithin(t reflect.Type, seen map[reflect.Type]bool) bool {
	var parts []reflect.Type
	switch t.Kind() {
	case reflect.Pointer, reflect.Slice, reflect.Array, reflect.Map:
		parts = append(parts, t.Elem())
	case reflect.Struct:
		for f := range t.Fields() {
			parts = append(parts, f.Type)
		}
	}
	return t.Kind() == reflect.Interface || slices.ContainsFunc(parts, func(part reflect.Type) bool {
		if part = pointee(part); seen[part] || part == timeType {
			return false
		}
		seen[part] = true
		return has(part, jsonUnmarshaler) || unmarshalerWithin(part, seen)
	})
}
