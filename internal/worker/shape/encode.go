package shape

import (
	"bytes"
	"math"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/keelhaul/keelhaul/internal/values"
)

// Append writes the JSON of what a pointer points to, without white space. If the value was stored by another
// type, written is the outline of that: a field that the writer lacked has its default then, and not Go's zero.
func (s *Shape) Append(b []byte, pointer any, written *values.Outline) ([]byte, error) {
	b, m := s.append(b, reflect.ValueOf(pointer).Elem(), written)
	if m != nil {
		return nil, m
	}
	return b, nil
}

func (s *Shape) append(b []byte, v reflect.Value, written *values.Outline) ([]byte, *Misfit) {
	switch s.kind {
	case boolean:
		return strconv.AppendBool(b, v.Bool()), nil
	case integer:
		return strconv.AppendInt(b, v.Int(), 10), nil
	case number:
		return appendFloat(b, v.Float())
	case text:
		if m := s.checkText(v.String()); m != nil {
			return nil, m
		}
		return appendText(b, v.String())
	case list:
		return s.appendList(b, v, elemOf(written))
	case dictionary:
		return s.appendDictionary(b, v, elemOf(written))
	case object:
		return s.appendObject(b, v, written)
	}
	switch {
	case s.kind == dropped || v.IsNil() || s.kind == raw && v.Len() == 0:
		return append(b, "null"...), nil
	case s.kind == nullable:
		return s.elem.append(b, v.Elem(), written)
	}
	compact := jsontext.Value(v.Bytes()).Clone() // a Go program may have stored it
	if err := compact.Compact(); err != nil {
		return nil, unsound(err)
	}
	return append(b, compact...), nil
}

func elemOf(o *values.Outline) *values.Outline {
	if o == nil {
		return nil
	}
	return o.Elem
}

// appendFloat always writes a fraction or an exponent, or some decoders would take -0 for an integer's zero.
func appendFloat(b []byte, f float64) ([]byte, *Misfit) {
	if math.IsNaN(f) || math.IsInf(f, 0) {
		return nil, misfit("is a float that JSON cannot say")
	}
	format, start := byte('f'), len(b)
	if size := math.Abs(f); size != 0 && (size < 1e-6 || size >= 1e21) {
		format = 'e'
	}
	b = strconv.AppendFloat(b, f, format, -1, 64)
	if !bytes.ContainsAny(b[start:], ".e") {
		b = append(b, ".0"...)
	}
	return b, nil
}

func appendText(b []byte, s string) ([]byte, *Misfit) {
	b, err := jsontext.AppendQuote(b, s)
	if err != nil {
		return nil, misfit("is not UTF-8")
	}
	return b, nil
}

// closeWith replaces the comma after the last part, if there is any.
func closeWith(b []byte, bracket byte) []byte {
	if b[len(b)-1] == ',' {
		b = b[:len(b)-1]
	}
	return append(b, bracket)
}

func (s *Shape) appendList(b []byte, v reflect.Value, written *values.Outline) (_ []byte, m *Misfit) {
	b = append(b, '[')
	for i := range v.Len() {
		if b, m = s.elem.append(b, v.Index(i), written); m != nil {
			return nil, m.in("[]")
		}
		b = append(b, ',')
	}
	return closeWith(b, ']'), nil
}

func (s *Shape) appendDictionary(b []byte, v reflect.Value, written *values.Outline) (_ []byte, m *Misfit) {
	keys := v.MapKeys()
	slices.SortFunc(keys, func(a, b reflect.Value) int { return strings.Compare(a.String(), b.String()) })
	b = append(b, '{')
	for _, key := range keys {
		if b, m = appendText(b, key.String()); m == nil {
			b, m = s.elem.append(append(b, ':'), v.MapIndex(key), written)
		}
		if m != nil {
			return nil, m.in("[]")
		}
		b = append(b, ',')
	}
	return closeWith(b, '}'), nil
}

func (s *Shape) appendObject(b []byte, v reflect.Value, written *values.Outline) (_ []byte, m *Misfit) {
	b = append(b, '{')
	for i := range s.fields {
		f := &s.fields[i]
		var inner *values.Outline
		if written != nil {
			inner = written.Fields[f.name]
		}
		value := v.Field(i)
		if f.boxed {
			value = value.Elem()
		}
		switch saved := written == nil || inner != nil; {
		case f.kind == dropped:
			continue
		case saved && value.IsValid():
			b, m = f.append(append(b, f.quoted...), value, inner)
		case inner != nil && !written.Pointers[f.name]: // a zero that Go has left out
			b, m = f.append(append(b, f.quoted...), reflect.Zero(f.Type), inner)
		case saved && (written == nil || !written.Omits[f.name]):
			m = misfit("was saved as null, which it can no longer be: allow null again, or migrate")
		case f.fallback == nil:
			m = misfit("was added after this value was saved, and has no default: give it one")
		default:
			b = append(append(b, f.quoted...), f.fallback...)
		}
		if m != nil {
			return nil, m.in(f.name)
		}
		b = append(b, ',')
	}
	return closeWith(b, '}'), nil
}
