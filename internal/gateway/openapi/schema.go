package openapi

import (
	"cmp"
	"encoding"
	"encoding/json"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/google/jsonschema-go/jsonschema"

	"github.com/keelhaul/keelhaul/internal/values"
)

// schemaOf describes a Go type's JSON. A schema may be vague but must not be
// wrong, so what is too hard is "any", such as a recursive type where it comes again.
// It allows for other fields, since a later release may add some.
func schemaOf(t reflect.Type) *jsonschema.Schema { return describeWhole(t, false) }

// schemaOfMessage says that there may be no other fields, since a node refuses those.
func schemaOfMessage(t reflect.Type) *jsonschema.Schema { return describeWhole(t, true) }

func describeWhole(t reflect.Type, closed bool) *jsonschema.Schema {
	return describer{closed: closed, recursive: map[reflect.Type]bool{}}.describe(t)
}

// anyJSON has a description because an empty schema is written as `true`, which
// many OpenAPI tools cannot read.
func anyJSON() *jsonschema.Schema { return &jsonschema.Schema{Description: "Any JSON value."} }

// describer leaves only scalars to the library, which does not follow encoding/json in tags, embedding or keys.
type describer struct {
	closed bool
	within []reflect.Type
	// recursive has the types that lead to a cycle. Each is described once, since the paths among them are countless.
	recursive map[reflect.Type]bool
}

func (d describer) describe(t reflect.Type) *jsonschema.Schema {
	if d.recursive[t] || slices.Contains(d.within, t) {
		for _, outer := range d.within {
			d.recursive[outer] = true
		}
		return anyJSON()
	}
	d.within = append(d.within, t)
	switch kind := t.Kind(); {
	case kind == reflect.Pointer:
		return orNull(d.describe(t.Elem()))
	case t == reflect.TypeFor[time.Time]():
		return &jsonschema.Schema{Type: "string", Format: "date-time"}
	case t == reflect.TypeFor[json.Number]():
		return &jsonschema.Schema{Type: "number"}
	case kind == reflect.Interface || t == reflect.TypeFor[values.Dropped]() || has[json.Marshaler](t):
		return anyJSON()
	case has[encoding.TextMarshaler](t):
		return &jsonschema.Schema{Type: "string"}
	case kind == reflect.Slice && t.Elem().Kind() == reflect.Uint8:
		if has[json.Marshaler](t.Elem()) || has[encoding.TextMarshaler](t.Elem()) {
			return anyJSON()
		}
		return &jsonschema.Schema{Types: []string{"null", "string"}, ContentEncoding: "base64"}
	case kind == reflect.Int64:
		return &jsonschema.Schema{Type: "integer", Format: "int64"} // or generators choose 32 bits
	case kind == reflect.Uint64:
		return &jsonschema.Schema{Type: "integer", Format: "int64", Minimum: new(0.0)}
	case kind == reflect.Slice:
		return &jsonschema.Schema{Types: []string{"null", "array"}, Items: d.describe(t.Elem())}
	case kind == reflect.Array:
		return &jsonschema.Schema{Type: "array", Items: d.describe(t.Elem()), MinItems: new(t.Len()), MaxItems: new(t.Len())}
	case kind == reflect.Map:
		return &jsonschema.Schema{Types: []string{"null", "object"}, AdditionalProperties: d.describe(t.Elem())}
	case kind == reflect.Struct:
		return d.describeStruct(t)
	}
	if s, err := jsonschema.ForType(t, nil); err == nil {
		return s
	}
	return anyJSON()
}

func has[Method any](t reflect.Type) bool {
	return reflect.PointerTo(t).Implements(reflect.TypeFor[Method]())
}

func orNull(s *jsonschema.Schema) *jsonschema.Schema {
	if s.Type != "" {
		s.Type, s.Types = "", []string{"null", s.Type}
	}
	return s
}

func (d describer) describeStruct(t reflect.Type) *jsonschema.Schema {
	s := &jsonschema.Schema{Type: "object", Properties: map[string]*jsonschema.Schema{}}
	if d.closed {
		s.AdditionalProperties = &jsonschema.Schema{Not: new(jsonschema.Schema)}
	}
	d.addFields(s, t, true)
	return s
}

// addFields adds those of a struct, and of the structs that it embeds.
func (d describer) addFields(s *jsonschema.Schema, t reflect.Type, always bool) {
	for f := range t.Fields() {
		tag, plain := strings.Split(f.Tag.Get("json"), ","), f.Type
		if plain.Kind() == reflect.Pointer {
			plain = plain.Elem()
		}
		name, options := cmp.Or(tag[0], f.Name), tag[1:]
		switch embeds := f.Anonymous && plain.Kind() == reflect.Struct; {
		case f.Tag.Get("json") == "-", !f.IsExported() && !embeds:
		case embeds && tag[0] == "":
			if !slices.Contains(d.within, plain) {
				describer{d.closed, append(d.within, plain), d.recursive}.addFields(s, plain, always && plain == f.Type)
			}
		case s.Properties[name] != nil: // either may be the one that counts, or neither
			s.Properties[name] = anyJSON()
			s.Required = slices.DeleteFunc(s.Required, func(n string) bool { return n == name })
		default:
			member := d.describe(f.Type)
			if slices.Contains(options, "string") && quotable(plain) {
				if member = (&jsonschema.Schema{Type: "string"}); plain != f.Type {
					orNull(member)
				}
			}
			member.Description = cmp.Or(f.Tag.Get("jsonschema"), member.Description)
			s.Properties[name], s.PropertyOrder = member, append(s.PropertyOrder, name)
			if always && !slices.Contains(options, "omitempty") && !slices.Contains(options, "omitzero") {
				s.Required = append(s.Required, name)
			}
		}
	}
}

// quotable reports whether the option "string" has any effect on a type.
func quotable(t reflect.Type) bool {
	return (t.Kind() <= reflect.Float64 || t.Kind() == reflect.String) && !has[json.Marshaler](t)
}
