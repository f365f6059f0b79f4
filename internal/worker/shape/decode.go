package shape

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/big"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/go-json-experiment/json/jsontext"
)

// Source is who has written some JSON.
type Source uint8

const (
	// Client may leave out a field that has a default.
	Client Source = iota
	// Worker must give every field. One that it leaves out has been lost on the way.
	Worker
	// Go is a Client that writes an empty list or dictionary as null.
	Go
)

// Misfit is JSON that a shape does not take, or a stored value that it cannot show. It quotes no value.
type Misfit struct {
	path []string // from the inside out
	why  string
}

func (m *Misfit) Error() string {
	if len(m.path) == 0 {
		return "it " + m.why
	}
	path := slices.Clone(m.path)
	slices.Reverse(path)
	return fmt.Sprintf("the field %.200q %s", strings.ReplaceAll(strings.Join(path, "."), ".[]", "[]"), m.why)
}

func misfit(format string, args ...any) *Misfit { return &Misfit{why: fmt.Sprintf(format, args...)} }

func (m *Misfit) in(name string) *Misfit {
	m.path = append(m.path, name)
	return m
}

type decoder struct {
	jsontext.Decoder
	input  bytes.Buffer
	source Source
	name   []byte
}

var decoders = sync.Pool{New: func() any { return new(decoder) }}

// Decode returns a pointer to a value of the shape's type. The error is a [*Misfit].
// An empty list or dictionary is nil, which a release that lacks its field can pass over.
func (s *Shape) Decode(data []byte, source Source) (any, error) {
	into := reflect.New(s.Type)
	if m := s.decodeInto(data, source, into.Elem()); m != nil {
		return nil, m
	}
	return into.Interface(), nil
}

func (s *Shape) decodeInto(data []byte, source Source, v reflect.Value) *Misfit {
	d := decoders.Get().(*decoder)
	d.input, d.source = *bytes.NewBuffer(data), source
	d.Reset(&d.input)
	m := d.value(s, v)
	if m == nil {
		if _, err := d.ReadToken(); err != io.EOF {
			m = misfit("is followed by more")
		}
	}
	d.input = bytes.Buffer{}
	d.Reset(&d.input)
	decoders.Put(d)
	return m
}

// unsound words the library's error without the text that it quotes.
func unsound(err error) *Misfit {
	if errors.Is(err, jsontext.ErrDuplicateName) {
		return misfit("has a name twice")
	}
	return misfit("is not sound JSON in UTF-8")
}

var (
	// starts has the first characters that each kind may have, with 0 for any number.
	starts   = [...]string{boolean: "tf", integer: "0", number: "0", text: `"`, list: "[", dictionary: "{", object: "{"}
	expected = [...]string{
		boolean: "true or false", integer: "an integer", number: "a number", text: "a string",
		list: "an array", dictionary: "an object", object: "an object",
	}
	found = map[jsontext.Kind]string{
		'n': "null", 't': "true", 'f': "false", '0': "a number", '"': "a string", '[': "an array", '{': "an object",
	}
)

func (d *decoder) value(s *Shape, v reflect.Value) *Misfit {
	next := d.PeekKind()
	switch {
	case next == 0:
		_, err := d.ReadToken()
		return unsound(err)
	case s.kind == nullable && next != 'n':
		v.Set(reflect.New(s.elem.Type))
		return d.value(s.elem, v.Elem())
	case s.kind == nullable || s.kind == raw || s.kind == dropped:
	case d.source == Go && next == 'n' && (s.kind == list || s.kind == dictionary):
		return d.pass()
	case strings.IndexByte(starts[s.kind], byte(next)) < 0:
		return misfit("takes %s, not %s", expected[s.kind], found[next])
	case s.kind == list:
		return d.list(s, v)
	case s.kind == dictionary:
		return d.dictionary(s, v)
	case s.kind == object:
		return d.object(s, v)
	}
	literal, err := d.ReadValue()
	if err != nil {
		return unsound(err)
	}
	return d.scalar(s, literal, v)
}

func (d *decoder) scalar(s *Shape, literal jsontext.Value, v reflect.Value) *Misfit {
	switch s.kind {
	case boolean:
		v.SetBool(literal[0] == 't')
	case integer:
		n, err := strconv.ParseInt(string(literal), 10, 64)
		if err != nil {
			return misfit("takes an integer of up to 64 bits, without a fraction or an exponent")
		}
		v.SetInt(n)
	case number:
		f, err := strconv.ParseFloat(string(literal), 64)
		if err != nil || roundsInteger(literal, f) {
			return misfit("is a float of 64 bits, which cannot hold that number")
		}
		v.SetFloat(f)
	case text:
		v.SetString(string(d.unquote(literal)))
		return s.checkText(v.String())
	case raw:
		if string(literal) != "null" { // which is the zero, so that a release without the field can pass over it
			literal = literal.Clone()
			_ = literal.Compact() // it has just been read
			v.SetBytes(literal)
		}
	}
	return nil
}

// roundsInteger reports whether a number was written as an integer, and the float has other digits than those.
func roundsInteger(literal []byte, f float64) bool {
	if len(literal) < 16 || bytes.ContainsAny(literal, ".eE") {
		return false
	}
	return string(literal) != strconv.FormatFloat(f, 'f', -1, 64) && string(literal) != big.NewFloat(f).Text('f', 0)
}

// unquote takes a sound string. The result is good until the next call.
func (d *decoder) unquote(literal []byte) []byte {
	if bytes.IndexByte(literal, '\\') < 0 {
		return literal[1 : len(literal)-1]
	}
	d.name, _ = jsontext.AppendUnquote(d.name[:0], literal)
	return d.name
}

// pass reads a bracket.
func (d *decoder) pass() *Misfit {
	if _, err := d.ReadToken(); err != nil {
		return unsound(err)
	}
	return nil
}

func (d *decoder) list(s *Shape, v reflect.Value) *Misfit {
	if m := d.pass(); m != nil {
		return m
	}
	for n := 0; d.PeekKind() != ']'; n++ {
		v.Grow(1)
		v.SetLen(n + 1)
		if m := d.value(s.elem, v.Index(n)); m != nil {
			return m.in("[]")
		}
	}
	return d.pass()
}

// members calls visit with each name of an object. It must read the value.
func (d *decoder) members(visit func(name []byte) *Misfit) *Misfit {
	if m := d.pass(); m != nil {
		return m
	}
	for d.PeekKind() != '}' {
		name, err := d.ReadValue()
		if err != nil {
			return unsound(err)
		} else if m := visit(d.unquote(name)); m != nil {
			return m
		}
	}
	return d.pass()
}

func (d *decoder) dictionary(s *Shape, v reflect.Value) *Misfit {
	return d.members(func(name []byte) *Misfit {
		key, elem := reflect.ValueOf(string(name)), reflect.New(s.elem.Type).Elem()
		if m := d.value(s.elem, elem); m != nil {
			return m.in("[]")
		}
		if v.IsNil() {
			v.Set(reflect.MakeMap(s.Type))
		}
		v.SetMapIndex(key, elem)
		return nil
	})
}

func (d *decoder) object(s *Shape, v reflect.Value) *Misfit {
	var few [64]bool
	given := few[:]
	if len(s.fields) > len(few) {
		given = make([]bool, len(s.fields))
	}
	m := d.members(func(name []byte) *Misfit {
		i, known := s.named[string(name)]
		if !known {
			return misfit(
				"is not declared: see /openapi.json, and upgrade all nodes before you send a new field",
			).in(string(name))
		} else if m := d.value(s.fields[i].Shape, s.fields[i].room(v.Field(i))); m != nil {
			return m.in(s.fields[i].name)
		}
		given[i] = true
		return nil
	})
	for i := 0; m == nil && i < len(s.fields); i++ {
		switch f := &s.fields[i]; {
		case given[i] || f.kind == dropped:
		case f.fallback == nil || d.source == Worker:
			m = misfit("is missing").in(f.name)
		case f.boxed:
			m = f.decodeInto(f.fallback, Worker, f.room(v.Field(i)))
		}
	}
	return m
}

// room returns where a field's value goes.
func (f *field) room(v reflect.Value) reflect.Value {
	if !f.boxed {
		return v
	}
	v.Set(reflect.New(f.Type))
	return v.Elem()
}
