// Package shape makes a Go type of a worker's JSON Schema, and moves JSON into and out of that type.
//
// So a worker's values are stored, judged and shown as a Go program's are. But two decoders now read each
// value, this one and the worker's, and they must never disagree. Three rules see to that:
//
//   - A schema is refused unless every word of it is understood.
//   - JSON is refused unless all of it has a place, under the exact names, once each.
//   - A worker gets only the JSON that [Shape.Append] writes, which has every field. It never supplies a default.
package shape

import (
	stdjson "encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"reflect"
	"regexp"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/keelhaul/keelhaul/internal/values"
)

type kind uint8

const (
	boolean kind = iota
	integer
	number
	text // also enums, times and decimals, which the node keeps as they are written
	raw
	dropped
	nullable
	list
	dictionary
	object
)

// Shape is what a schema says of a value.
type Shape struct {
	Type reflect.Type
	// Hidden is set only for a whole type, and is as in app.Place.
	Hidden []string

	kind   kind
	elem   *Shape
	fields []field
	named  map[string]int
	// format and members are what a text's schema says of it. Only the worker enforces them.
	format  string
	members []any
	// unique says that a list is a set.
	unique bool
	// begins, unless nil, matches the texts that it takes. Lenient decoders read a string of digits as a time.
	begins *regexp.Regexp
}

type field struct {
	*Shape
	name   string
	quoted string // the name as JSON, with its colon
	// fallback is its default, with all its own fields, or nil if it has none.
	fallback []byte
	// boxed says that it is stored behind a pointer, since its default is not Go's zero. A release that lacks a field
	// passes over a zero, and the next that has it would then find the default. It does not pass over a pointer.
	boxed bool
}

// maxNodes bounds a schema whose definitions each use the one before several times.
const maxNodes = 10_000

// Parse names the value in its errors.
func Parse(schema []byte, name string) (*Shape, error) {
	var root struct {
		Defs   map[string]jsontext.Value `json:"$defs"`
		Hidden []string                  `json:"x-hidden"`
	}
	if err := json.Unmarshal(schema, &root); err != nil {
		return nil, fmt.Errorf("%s has no JSON Schema: %w", name, err)
	}
	s, err := (&parser{defs: root.Defs}).parse(schema, name)
	if err != nil {
		return nil, err
	}
	whole := *s // which may be shared
	whole.Hidden = root.Hidden
	return &whole, nil
}

type parser struct {
	defs   map[string]jsontext.Value
	within []string // the definitions that are being read
	nodes  int
}

// keywords are those that give a value its form.
type keywords struct {
	Type       jsontext.Value            `json:"type"`
	Ref        string                    `json:"$ref"`
	AnyOf      []jsontext.Value          `json:"anyOf"`
	Items      jsontext.Value            `json:"items"`
	Properties jsontext.Value            `json:"properties"`
	Required   []string                  `json:"required"`
	Additional jsontext.Value            `json:"additionalProperties"`
	Default    jsontext.Value            `json:"default"`
	Dropped    bool                      `json:"x-dropped"`
	Others     map[string]jsontext.Value `json:",embed"`
}

// harmless keywords describe a value, or narrow it. The worker checks those.
var harmless = strings.Fields(`$defs $schema $comment title description examples deprecated readOnly format enum const
	minimum maximum exclusiveMinimum exclusiveMaximum multipleOf minLength maxLength pattern contentEncoding
	minItems maxItems uniqueItems minProperties maxProperties propertyNames`)

var scalars = map[string]*Shape{
	`"boolean"`: {Type: reflect.TypeFor[bool](), kind: boolean},
	`"integer"`: {Type: reflect.TypeFor[int64](), kind: integer},
	`"number"`:  {Type: reflect.TypeFor[float64](), kind: number},
}

var beginnings = map[string]*regexp.Regexp{
	"date":      regexp.MustCompile(`^\d{4}-\d\d-\d\d$`),
	"date-time": regexp.MustCompile(`^\d{4}-\d\d-\d\d[Tt ]`),
}

func textOf(k keywords) *Shape {
	s := &Shape{Type: reflect.TypeFor[string](), kind: text}
	// Either may be missing.
	_ = json.Unmarshal(k.Others["format"], &s.format)
	_ = json.Unmarshal(k.Others["enum"], &s.members)
	s.begins = beginnings[s.format]
	return s
}

// checkText returns nil for any text, unless the shape is a date's or a time's.
func (s *Shape) checkText(text string) *Misfit {
	if s.begins != nil && !s.begins.MatchString(text) {
		return misfit("is not a date such as 2030-01-31, or a time such as 2030-01-31T08:00:00Z, whichever it takes")
	}
	return nil
}

var (
	rawShape     = &Shape{Type: reflect.TypeFor[stdjson.RawMessage](), kind: raw}
	droppedShape = &Shape{Type: reflect.TypeFor[values.Dropped](), kind: dropped}
)

const forUnions = "give each case an optional field of its own, or declare it as any JSON"

func (p *parser) parse(schema jsontext.Value, path string) (*Shape, error) {
	p.nodes++
	if p.nodes > maxNodes {
		return nil, fmt.Errorf("%s is beyond the %d parts that a type may have", path, maxNodes)
	} else if string(schema) == "true" {
		return rawShape, nil
	}
	var k keywords
	if err := json.Unmarshal(schema, &k); err != nil {
		return nil, fmt.Errorf("%s has a schema that cannot be read: %w", path, err)
	}
	for _, word := range slices.Sorted(maps.Keys(k.Others)) {
		switch {
		case word == "oneOf" || word == "discriminator":
			return nil, fmt.Errorf("%s is a union: %s", path, forUnions)
		case word == "prefixItems":
			return nil, fmt.Errorf("%s is a tuple: name its parts in a type of their own", path)
		case !slices.Contains(harmless, word) && !strings.HasPrefix(word, "x-"):
			return nil, fmt.Errorf("%s has %q in its schema, which Keelhaul does not understand", path, word)
		}
	}
	isObject, isArray := string(k.Type) == `"object"`, string(k.Type) == `"array"`
	switch {
	case k.Dropped:
		return droppedShape, nil
	case !isObject && (k.Properties != nil || k.Additional != nil) || !isArray && k.Items != nil,
		k.Type != nil && (k.Ref != "" || k.AnyOf != nil), k.Ref != "" && k.AnyOf != nil:
		return nil, fmt.Errorf("%s has a schema that says several things at once", path)
	case k.Ref != "":
		return p.follow(k.Ref, path)
	case k.AnyOf != nil:
		return p.orNull(k.AnyOf, path)
	case k.Type == nil && (k.Others["enum"] != nil || k.Others["const"] != nil):
		return nil, fmt.Errorf("%s is an enum of several types: use only strings, or only integers", path)
	case k.Type == nil:
		return rawShape, nil
	case string(k.Type) == `"string"`:
		return textOf(k), nil
	case scalars[string(k.Type)] != nil:
		return scalars[string(k.Type)], nil
	case isArray:
		s, err := p.holder(list, k.Items, path+"[]")
		if err == nil {
			s.unique = string(k.Others["uniqueItems"]) == "true"
		}
		return s, err
	case isObject && k.Properties == nil && string(k.Additional) != "false":
		return p.holder(dictionary, k.Additional, path+"[]")
	case isObject && k.Additional != nil && string(k.Additional) != "false":
		return nil, fmt.Errorf("%s takes fields that it does not declare: keep those in a dictionary", path)
	case isObject:
		return p.object(k, path)
	}
	return nil, fmt.Errorf("%s has the type %s, which cannot be stored: %s", path, k.Type, forUnions)
}

func (p *parser) follow(ref, path string) (*Shape, error) {
	name, local := strings.CutPrefix(ref, "#/$defs/")
	if ref == "#" || slices.Contains(p.within, name) {
		return nil, fmt.Errorf("%s contains itself: keep its parts in a list, or declare it as any JSON", path)
	} else if !local || p.defs[name] == nil {
		return nil, fmt.Errorf("%s refers to %q, which its schema does not define", path, ref)
	}
	p.within = append(p.within, name)
	defer func() { p.within = p.within[:len(p.within)-1] }()
	return p.parse(p.defs[name], path)
}

func (p *parser) orNull(cases []jsontext.Value, path string) (*Shape, error) {
	others := slices.DeleteFunc(slices.Clone(cases), func(schema jsontext.Value) bool {
		var k keywords
		return json.Unmarshal(schema, &k) == nil && string(k.Type) == `"null"`
	})
	if len(cases) != 2 || len(others) != 1 {
		return nil, fmt.Errorf("%s is a union: %s", path, forUnions)
	}
	elem, err := p.parse(others[0], path)
	if err != nil || elem.kind == raw || elem.kind == nullable || elem.kind == dropped {
		return elem, err
	}
	return &Shape{Type: reflect.PointerTo(elem.Type), kind: nullable, elem: elem}, nil
}

func (p *parser) holder(k kind, schema jsontext.Value, path string) (*Shape, error) {
	if schema == nil {
		schema = jsontext.Value("true")
	}
	elem, err := p.parse(schema, path)
	switch {
	case err != nil:
		return nil, err
	case elem.kind == dropped:
		return nil, fmt.Errorf("%s is dropped, which only a field can be", path)
	case k == list:
		return &Shape{Type: reflect.SliceOf(elem.Type), kind: k, elem: elem}, nil
	}
	return &Shape{Type: reflect.MapOf(reflect.TypeFor[string](), elem.Type), kind: k, elem: elem}, nil
}

// validName matches the names that a struct's tag carries unchanged.
var validName = regexp.MustCompile(`^[\pL\p{Nd}_$@][\pL\p{Nd}_$@.:/ -]*$`)

func (p *parser) object(k keywords, path string) (*Shape, error) {
	s := &Shape{kind: object, named: map[string]int{}}
	var layout []reflect.StructField
	for name, schema := range members(k.Properties) {
		f, err := p.field(name, schema, slices.Contains(k.Required, name), path+"."+name)
		if err != nil {
			return nil, err
		}
		tag, typ := name, f.Type
		if f.kind == dropped {
			tag += ",omitzero"
		} else if f.boxed {
			typ = reflect.PointerTo(typ)
		}
		s.named[name], s.fields = len(s.fields), append(s.fields, f)
		layout = append(layout, reflect.StructField{
			Name: fmt.Sprint("F", len(layout)), Type: typ, Tag: reflect.StructTag(fmt.Sprintf("json:%q", tag)),
		})
	}
	s.Type = reflect.StructOf(layout)
	return s, nil
}

// members yields those of a sound object in their order, which is the one that readers see.
func members(object jsontext.Value) func(func(string, jsontext.Value) bool) {
	return func(yield func(string, jsontext.Value) bool) {
		d := jsontext.NewDecoder(strings.NewReader(string(object)))
		if open, err := d.ReadToken(); err != nil || open.Kind() != '{' {
			return
		}
		for d.PeekKind() == '"' {
			token, _ := d.ReadToken()
			name := token.String()
			value, _ := d.ReadValue()
			if !yield(name, value.Clone()) {
				return
			}
		}
	}
}

func (p *parser) field(name string, schema jsontext.Value, required bool, path string) (f field, err error) {
	if !validName.MatchString(name) {
		return f, fmt.Errorf("%s has a name that cannot be stored: use letters, digits and any of _$@.:/-", path)
	}
	f = field{name: name, quoted: `"` + name + `":`}
	if f.Shape, err = p.parse(schema, path); err != nil || required || f.kind == dropped {
		return f, err
	}
	var k keywords
	if json.Unmarshal(schema, &k) != nil || k.Default == nil {
		return f, fmt.Errorf(
			"%s may be left out, and has no default that is always the same: give it one, or require it",
			path,
		)
	}
	value, err := f.Decode(k.Default, Client)
	if err == nil {
		f.fallback, err = f.Append(nil, value, nil)
	}
	if err != nil {
		return f, errors.Join(fmt.Errorf("%s has a default that does not fit it", path), err)
	}
	f.boxed = !f.isBlank(reflect.ValueOf(value).Elem())
	if f.boxed && (f.kind == nullable || f.kind == raw) {
		return f, fmt.Errorf("%s may be null, so its default must be null too", path)
	}
	return f, nil
}

// isBlank reports whether a value has the same JSON as Go's zero.
func (s *Shape) isBlank(v reflect.Value) bool {
	switch s.kind {
	case list, dictionary:
		return v.Len() == 0
	case number:
		return math.Float64bits(v.Float()) == 0
	case object:
		for i, f := range s.fields {
			if f.boxed || !f.isBlank(v.Field(i)) {
				return false
			}
		}
		return true
	}
	return v.IsZero()
}

// IsObject reports whether its values have named fields.
func (s *Shape) IsObject() bool { return s.kind == object }
