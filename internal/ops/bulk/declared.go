package bulk

import (
	"encoding/json"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/google/jsonschema-go/jsonschema"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// A worker's message declares more than Go's: defaults, and the forms of its texts. A body must not leave to a default
// what the file has said, and a cell that only the worker would reject could be of another file's header.

// hasDefaults is true of an object in which a field that is left out is not zero.
func hasDefaults(object *jsonschema.Schema) bool { return object.Extra[api.SchemaNoZeros] == true }

// checkDefaults fails for a field that has no column, and a default other than zero. The file may mean either.
func (t *table) checkDefaults(object *member, path string) error {
	for _, name := range slices.Sorted(maps.Keys(object.schema.Properties)) {
		var fallback any
		_ = json.Unmarshal(object.schema.Properties[name].Default, &fallback) // it stays nil if there is none
		if !isZero(fallback) && !object.has(name) && !slices.ContainsFunc(t.Ignore, named(path+name)) {
			return fmt.Errorf("the field %q has no column, and its default is not zero: add the column, "+
				"or use --ignore '%[1]s' to give every row the default", path+name)
		}
	}
	for _, m := range object.members {
		if m.column >= 0 {
			continue
		} else if err := t.checkDefaults(m, path+m.name+"."); err != nil {
			return err
		}
	}
	return nil
}

func isZero(value any) bool {
	switch value := value.(type) {
	case []any:
		return len(value) == 0
	case map[string]any:
		return !slices.ContainsFunc(slices.Collect(maps.Values(value)), func(part any) bool { return !isZero(part) })
	}
	return value == nil || value == "" || value == false || value == 0.0
}

var uuid = regexp.MustCompile(`^(?i)(urn:uuid:)?\{?([0-9a-f]-?){32}\}?$`)

var isoTime = regexp.MustCompile(`^(\d{4}-\d\d-\d\dT\d\d:\d\d)(:[0-5]\d(?:\.\d+)?)?(Z|[+-]\d\d:\d\d)$`)

// isISOTime is true of a time with its zone as RFC 3339 spells it, and of one that lacks only the seconds.
func isISOTime(cell string) bool {
	_, err := time.Parse(time.RFC3339, isoTime.ReplaceAllString(cell, "$1:00$3"))
	return err == nil && isoTime.MatchString(cell)
}

// appendDeclared is [cells.appendCell] with the checks that a schema asks for, unless the user has called the column text.
func (t *table) appendDeclared(out []byte, object, m *member, cell string) ([]byte, error) {
	switch {
	case cell == "" && m.schema.Type == "array" && m.schema.MinItems == nil:
		return append(out, "[]"...), nil
	case cell == "" && m.schema.Type == "object" && m.schema.Properties == nil:
		return append(out, "{}"...), nil
	case m.kind != "string":
		return t.appendCell(out, m, cell)
	}
	isText := lookUp(t.As, t.header[m.column]) == "text"
	if m.schema.Format == "date-time" && !isText {
		if hasDefaults(object.schema) && isISOTime(cell) { // a worker gets the text, and may ask for so many digits
			return jsontext.AppendQuote(out, cell)
		}
		return t.appendCell(out, m, cell)
	} else if m.schema.Format == "decimal" && !isText {
		digits, err := t.appendCell(nil, &member{schema: m.schema, kind: "number"}, cell)
		out, _ = jsontext.AppendQuote(out, digits)
		return out, err
	}
	text, err := t.text(cell)
	if err == nil && !isText {
		err = checkText(m.schema, text)
	}
	out, _ = jsontext.AppendQuote(out, text)
	return out, err
}

func checkText(s *jsonschema.Schema, text string) error {
	switch {
	case s.Enum != nil && !slices.Contains(s.Enum, any(text)):
		return fmt.Errorf("%.40q is none of %.200s", text, strings.Trim(fmt.Sprint(s.Enum), "[]"))
	case s.Format == "uuid" && !uuid.MatchString(text):
		return fmt.Errorf("%.40q is not a UUID", text)
	case s.Format == "date":
		if _, err := time.Parse(time.DateOnly, text); err != nil {
			return fmt.Errorf("%.40q is not a date such as 2027-01-31", text)
		}
	}
	return nil
}
