package openapi

import (
	"encoding"
	"encoding/json"
	"reflect"
	"time"

	"github.com/google/jsonschema-go/jsonschema"

	"github.com/keelhaul/keelhaul/internal/schema"
)

// schemaOf describes a Go type's JSON. A schema may be vague but must not be
// wrong, so a type that defeats the library, such as a recursive one, is "any".
func schemaOf(t reflect.Type) *jsonschema.Schema { return describe(t, false) }

// schemaOfMessage also says that there may be no other fields, since a node refuses those.
func schemaOfMessage(t reflect.Type) *jsonschema.Schema { return describe(t, true) }

func describe(t reflect.Type, closed bool) *jsonschema.Schema {
	special := map[reflect.Type]*jsonschema.Schema{}
	findSpecial(t, special, map[reflect.Type]bool{})
	s, err := jsonschema.ForType(t, &jsonschema.ForOptions{IgnoreInvalidTypes: true, TypeSchemas: special})
	if err != nil || s == nil {
		return anyJSON()
	}
	loosen(s, closed)
	return s
}

// anyJSON has a description because an empty schema is written as `true`, which
// many OpenAPI tools cannot read.
func anyJSON() *jsonschema.Schema { return &jsonschema.Schema{Description: "Any JSON value."} }

// findSpecial finds the types within t whose JSON does not follow from their kind.
func findSpecial(t reflect.Type, special map[reflect.Type]*jsonschema.Schema, seen map[reflect.Type]bool) {
	if seen[t] {
		return
	}
	seen[t] = true
	switch kind, pointer := t.Kind(), reflect.PointerTo(t); {
	case t == reflect.TypeFor[time.Time]():
		special[t] = &jsonschema.Schema{Type: "string", Format: "date-time"}
	case t == reflect.TypeFor[json.Number]():
		special[t] = &jsonschema.Schema{Type: "number"}
	case kind == reflect.Interface || t == reflect.TypeFor[schema.Dropped]() || pointer.Implements(reflect.TypeFor[json.Marshaler]()):
		special[t] = anyJSON()
	case pointer.Implements(reflect.TypeFor[encoding.TextMarshaler]()):
		special[t] = &jsonschema.Schema{Type: "string"}
	case kind == reflect.Slice && t.Elem().Kind() == reflect.Uint8:
		special[t] = &jsonschema.Schema{Types: []string{"null", "string"}, ContentEncoding: "base64"}
	case kind == reflect.Int64:
		special[t] = &jsonschema.Schema{Type: "integer", Format: "int64"} // or generators choose 32 bits
	case kind == reflect.Uint64:
		special[t] = &jsonschema.Schema{Type: "integer", Format: "int64", Minimum: new(0.0)}
	case kind == reflect.Pointer || kind == reflect.Slice || kind == reflect.Array || kind == reflect.Map:
		findSpecial(t.Elem(), special, seen)
	case kind == reflect.Struct:
		for f := range t.Fields() {
			findSpecial(f.Type, special, seen)
		}
	}
}

// loosen undoes what the library is too strict about.
func loosen(s *jsonschema.Schema, closed bool) {
	if s == nil {
		return
	}
	switch more := s.AdditionalProperties; {
	case more != nil && more.Not != nil:
		if !closed {
			s.AdditionalProperties = nil // a later release may add fields
		}
	case more != nil:
		s.Type, s.Types = "", []string{"null", "object"} // a map may be nil
	case len(s.Types) == 1 && s.Types[0] == "null":
		s.Types = nil // a pointer to "any"
	}
	loosen(s.AdditionalProperties, closed)
	loosen(s.Items, closed)
	for _, p := range s.Properties {
		loosen(p, closed)
	}
}
