package shape

import (
	"slices"

	"github.com/google/jsonschema-go/jsonschema"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// Describe returns the schema of the bodies that the shape takes. That of its Go type would have no defaults and no
// formats, and would allow a null for each field that is stored behind a pointer.
func (s *Shape) Describe() *jsonschema.Schema {
	switch s.kind {
	case boolean:
		return &jsonschema.Schema{Type: "boolean"}
	case integer:
		return &jsonschema.Schema{Type: "integer", Format: "int64"}
	case number:
		return &jsonschema.Schema{Type: "number"}
	case text:
		return &jsonschema.Schema{Type: "string", Format: s.format, Enum: s.members}
	case list:
		return &jsonschema.Schema{Type: "array", Items: s.elem.Describe()}
	case dictionary:
		return &jsonschema.Schema{Type: "object", AdditionalProperties: s.elem.Describe()}
	case object:
		return s.describeObject()
	case nullable:
		d := s.elem.Describe()
		d.Type, d.Types = "", []string{"null", d.Type}
		if d.Enum != nil {
			d.Enum = append(slices.Clone(d.Enum), nil)
		}
		return d
	}
	return &jsonschema.Schema{Description: "Any JSON value."}
}

func (s *Shape) describeObject() *jsonschema.Schema {
	d := &jsonschema.Schema{
		Type: "object", Properties: map[string]*jsonschema.Schema{},
		AdditionalProperties: &jsonschema.Schema{Not: new(jsonschema.Schema)},
		Extra:                map[string]any{api.SchemaNoZeros: true},
	}
	for _, f := range s.fields {
		d.Properties[f.name], d.PropertyOrder = f.Describe(), append(d.PropertyOrder, f.name)
		d.Properties[f.name].Default = f.fallback
		if f.fallback == nil && f.kind != dropped {
			d.Required = append(d.Required, f.name)
		}
	}
	return d
}
