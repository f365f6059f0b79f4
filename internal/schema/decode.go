package schema

import (
	"bytes"
	"cmp"
	"encoding"
	"encoding/json"
	"fmt"
	"math/big"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/go-json-experiment/json/jsontext"
)

// source is who wrote some JSON, which decides how closely it must fit a type.
type source uint8

const (
	stored   source = iota // some release of this program: everything must fit
	response               // a node, for a client: it may have fields that were added since
	request                // a client: it may have any unknown fields, and spell names in any case
)

// Decode reads JSON that some release of the program stored, into what a pointer points
// to. It fails unless all of it has a place there. If the only trouble is fields that a
// later release may have added, the error is an [*UnknownField].
func Decode(data []byte, into any) error { return targetOf(into).decode(data, into, stored) }

// DecodeResponse is [Decode] for a client, which must outlive the addition of fields.
// It fails where it would have to show a wrong value.
func DecodeResponse(data []byte, into any) error { return targetOf(into).decode(data, into, response) }

// DecodeRequest reads a client's body by the rules of encoding/json, except that it
// neither rounds an integer in an interface nor cuts an array short.
func DecodeRequest(data []byte, into any) error {
	if s := targetOf(into); s.dynamic || s.arrays {
		return s.decode(data, into, request)
	}
	return json.Unmarshal(data, into)
}

// CountUnknown returns how many of the fields in a client's body t would ignore.
func CountUnknown(data []byte, t reflect.Type) int {
	unknown, _ := schemaOf(t).fit(data, request) // an error is DecodeRequest's to report
	return unknown.count
}

// UnknownField is a stored field that its type lacks, where the type lacks nothing else.
// Either this release has removed it, or a later one has added it.
type UnknownField struct {
	Name string
	In   reflect.Type
}

func (u *UnknownField) Error() string {
	return fmt.Sprintf("%v has no field for the stored %.64q", u.In, u.Name)
}

func targetOf(pointer any) *schema { return schemaOf(reflect.TypeOf(pointer).Elem()) }

func (s *schema) decode(data []byte, into any, from source) error {
	if s.plain() && s.decodePlain(data, into) {
		return nil
	}
	if err := json.Unmarshal(data, into); err != nil {
		return err
	}
	unknown, err := s.fit(data, from)
	if err == nil && from == stored && unknown.count > 0 {
		return unknown.first
	}
	return err
}

// fitting reads JSON beside the nodes of a type, for what encoding/json would lose
// without an error. What that would refuse, such as a string for a number, it passes over.
type fitting struct {
	from    source
	input   bytes.Buffer
	dec     jsontext.Decoder
	unknown unknownFields
}

type unknownFields struct {
	first *UnknownField
	count int
}

func (u *unknownFields) add(name string, in reflect.Type) {
	u.first, u.count = cmp.Or(u.first, &UnknownField{name, in}), u.count+1
}

var (
	fittings   = sync.Pool{New: func() any { return new(fitting) }}
	syntaxOnly = []jsontext.Options{jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true)}
)

func (s *schema) fit(data []byte, from source) (unknownFields, error) {
	f := fittings.Get().(*fitting)
	defer fittings.Put(f)
	f.from, f.input, f.unknown = from, *bytes.NewBuffer(data), unknownFields{}
	f.dec.Reset(&f.input, syntaxOnly...)
	err := f.value(s.root, s.root.typ.String())
	return f.unknown, err
}

func (f *fitting) value(n *node, label string) error {
	next, kind := f.dec.PeekKind(), n.typ.Kind()
	switch {
	case n.form == dropped:
	case n.form == opaque:
		if f.from != request {
			return f.opaque(n.typ)
		}
	case next == 'n':
		if f.from != request && !nullable(n.typ) {
			return fmt.Errorf("%s is stored as null, which a %v would turn into its zero value", label, n.typ)
		}
	case n.form == timestamp:
	case kind == reflect.Pointer:
		return f.value(n.elem, label)
	case next == '{' && kind == reflect.Struct:
		return f.object(n)
	case next == '{' && (kind == reflect.Map || kind == reflect.Interface):
		return f.entries(n, label)
	case next == '[' && (kind == reflect.Slice || kind == reflect.Array || kind == reflect.Interface):
		return f.elements(n, label)
	case next == '0' && kind == reflect.Interface:
		return f.float(n.typ, 64, label)
	case (kind == reflect.Float32 || kind == reflect.Float64) && f.from != request:
		return f.float(n.typ, n.typ.Bits(), label)
	}
	return f.dec.SkipValue()
}

// each calls visit for every member or element of the object or array that is next.
func (f *fitting) each(visit func() error) error {
	_, err := f.dec.ReadToken()
	for err == nil && f.dec.PeekKind() != '}' && f.dec.PeekKind() != ']' {
		err = visit()
	}
	if err == nil {
		_, err = f.dec.ReadToken()
	}
	return err
}

// name reads a member's name, which is valid until the decoder is next used.
func (f *fitting) name() ([]byte, error) {
	quoted, err := f.dec.ReadValue()
	if err != nil {
		return nil, err
	} else if bytes.IndexByte(quoted, '\\') < 0 {
		return quoted[1 : len(quoted)-1], nil
	}
	name, _ := jsontext.AppendUnquote(nil, quoted) // invalid UTF-8 is replaced, as by encoding/json
	return name, nil
}

func (f *fitting) object(n *node) error {
	var unknown *string
	required := 0
	err := f.each(func() error {
		name, err := f.name()
		if err != nil {
			return err
		}
		field := n.byName[string(name)]
		if field == nil && f.from != stored {
			field = n.folded(string(name))
		}
		if field != nil {
			if !field.optional {
				required++
			}
			return f.value(field.node, field.label)
		}
		// A null has no value to lose, unless encoding/json has put it in a field
		// whose name differs only in case.
		if name := string(name); f.dec.PeekKind() != 'n' || n.folded(name) != nil {
			unknown = &name
			f.unknown.add(name, n.typ)
		}
		return f.dec.SkipValue()
	})
	if err == nil && unknown != nil && required < n.required && f.from != request {
		// A release that had only added fields would still write all of ours.
		return fmt.Errorf("%v has no field for the stored %.64q, and has one that is not stored, as if it were renamed", n.typ, *unknown)
	}
	return err
}

// folded finds a field as encoding/json does when no name matches exactly.
func (n *node) folded(name string) *field {
	if i := slices.IndexFunc(n.fields, func(f *field) bool { return strings.EqualFold(f.name, name) }); i >= 0 {
		return n.fields[i]
	}
	return nil
}

// entries reads an object into a map or an interface.
func (f *fitting) entries(n *node, label string) error {
	return f.each(func() error {
		key, err := f.name()
		if err != nil {
			return err
		} else if n.elem != nil && f.from != request && !keepsKey(n.typ.Key(), key) {
			return fmt.Errorf("%s has a stored key that a %v would change", label, n.typ.Key())
		}
		return f.value(cmp.Or(n.elem, n), label)
	})
}

// keepsKey reports whether a map's key would be written as it was read. If not, two
// might become one, as "7" and "07" do.
func keepsKey(t reflect.Type, key []byte) bool {
	if t.Kind() == reflect.String && t.PkgPath() == "" {
		return true
	}
	read := reflect.New(t)
	unmarshaler, custom := read.Interface().(encoding.TextUnmarshaler)
	switch {
	case custom && unmarshaler.UnmarshalText(bytes.Clone(key)) != nil:
		return false
	case t.Kind() == reflect.String:
		return !custom || read.Elem().String() == string(key)
	case custom && t.Implements(textMarshaler):
		again, err := read.Interface().(encoding.TextMarshaler).MarshalText()
		return err == nil && bytes.Equal(again, key)
	}
	digits := bytes.TrimPrefix(key, []byte("-"))
	return string(key) == "0" || len(digits) > 0 && digits[0] != '0' && digits[0] != '+'
}

// elements reads an array into a slice, an array or an interface.
func (f *fitting) elements(n *node, label string) error {
	count := 0
	err := f.each(func() error {
		count++
		return f.value(cmp.Or(n.elem, n), label)
	})
	if err == nil && n.typ.Kind() == reflect.Array && count > n.typ.Len() {
		return fmt.Errorf("%s has room for %d elements, not %d", label, n.typ.Len(), count)
	}
	return err
}

// float checks that a number would be written as it was read.
func (f *fitting) float(t reflect.Type, bits int, label string) error {
	value, err := f.dec.ReadValue()
	text := string(bytes.Trim(value, `"`)) // the option "string" quotes it
	if err != nil || f.from == request && strings.ContainsAny(text, ".eE") {
		return err // a client that writes a fraction expects it to be rounded
	}
	parsed, err := strconv.ParseFloat(text, bits)
	if err == nil && !sameNumber(text, strconv.FormatFloat(parsed, 'f', -1, bits)) {
		return fmt.Errorf("%s is a %v, which would round the number given for it to a float%d", label, t, bits)
	}
	return nil
}

func sameNumber(a, b string) bool {
	if a == b {
		return true
	}
	x, okX := new(big.Rat).SetString(a)
	y, okY := new(big.Rat).SetString(b)
	return okX && okY && x.Cmp(y) == 0
}
