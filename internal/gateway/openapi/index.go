package openapi

import (
	"github.com/google/jsonschema-go/jsonschema"

	"github.com/keelhaul/keelhaul/internal/base/app"
)

var (
	text         = object{"type": "string"}
	valueSchemas = map[app.IndexKind]object{
		app.IndexText: text, app.IndexInteger: {"type": "integer"}, app.IndexNumber: {"type": "number"},
		app.IndexBoolean: {"type": "boolean"}, app.IndexTime: {"type": "string", "format": "date-time"},
	}
)

func (d *document) addIndexes(t *app.Type) {
	path := "/v1/indexes/" + t.Name
	d.add("get", path, keyless(operation(t, "Indexes", "List the indexes, and whether they are ready", ref("IndexList"), "Timeout")))
	for _, x := range t.Indexes {
		value := valueSchemas[x.Kind]
		query := []object{
			inQuery("eq", "The value is this.", value),
			inQuery("gt", "The value is above this.", value), inQuery("gte", "The value is at least this.", value),
			inQuery("lt", "The value is below this.", value), inQuery("lte", "The value is at most this.", value),
			inQuery("count", "Gives only how many there are. It goes with no `limit` and no `cursor`.", object{"type": "boolean", "const": true}),
			inQuery("cursor", "That of the page before. Only a page without one is the last.", text),
		}
		if x.Kind == app.IndexText {
			query = append(query, inQuery("eq_hashed", "In place of eq, for a text that is too long for a URL: its first 256 bytes and then its SHA-256, in hex.", text))
			query = append(query, inQuery("prefix", "The value begins with this.", text))
		}
		answer := &jsonschema.Schema{AnyOf: []*jsonschema.Schema{ref("IndexPage"), ref("IndexCount")}}
		d.add("get", path+"/"+x.Name, keyless(operation(t, "Find."+x.Name, "Find or count actors by "+x.Name, answer, "PageLimit", "Timeout"), query...))
	}
}

// keyless makes an operation one of a whole type, and gives it more parameters.
func keyless(operation object, more ...object) object {
	operation["parameters"] = append(operation["parameters"].([]object)[1:], more...)
	return operation
}

func inQuery(name, description string, schema object) object {
	return object{"name": name, "in": "query", "description": description, "schema": schema}
}
