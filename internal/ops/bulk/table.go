package bulk

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/google/jsonschema-go/jsonschema"
)

// table makes messages of the rows under one header.
type table struct {
	*Layout
	cells
	header  []string
	sources []int // the columns of the key and of the IDFields
	body    member
}

// member is a part of the body: a column's value, or an object of other members.
type member struct {
	name     string
	schema   *jsonschema.Schema
	optional bool
	members  []*member
	column   int    // or -1
	kind     string // of its JSON, as in a schema
}

func newTable(l *Layout, d Dialect, header []string, separator rune) (*table, error) {
	t := &table{Layout: l, cells: cells{d, separator}, header: header, body: member{schema: l.Schema, column: -1}}
	for i, name := range slices.Concat([]string{l.Key}, l.IDFields, slices.Sorted(maps.Keys(d.Rename))) {
		column := d.find(header, name)
		if column < 0 {
			return nil, fmt.Errorf("there is no column %q among %q", name, header)
		} else if i <= len(l.IDFields) {
			t.sources = append(t.sources, column)
		}
	}
	// A node checks this in a body, but a column that fills no field never gets there.
	if column := d.find(header, l.Declared.KeyFrom); l.Declared.KeyFrom != "" && column >= 0 && column != t.sources[0] {
		return nil, t.errPassedOver("key", column, "--key-field")
	} else if column := d.find(header, l.Declared.IDFrom); l.Declared.IDFrom != "" && column >= 0 && (l.ID != "" || !slices.Equal(t.sources[1:], []int{column})) {
		return nil, t.errPassedOver("id", column, "--id and --id-field")
	}
	for column, name := range header {
		if name == "" || slices.ContainsFunc(d.Ignore, named(name)) && !slices.Contains(t.sources, column) {
			continue
		} else if slices.IndexFunc(header, named(name)) != column {
			return nil, fmt.Errorf("two columns are named %q", name)
		} else if slices.ContainsFunc(d.Ignore, named(name)) {
			continue
		} else if err := t.place(column); err != nil {
			return nil, err
		}
	}
	return t, nil
}

func (t *table) errPassedOver(what string, column int, flags string) error {
	return fmt.Errorf("%s takes its %s from the column %q, and under another an event could count twice; leave out %s, or --rename the column if it holds something else",
		t.Message, what, t.header[column], flags)
}

func named(name string) func(string) bool {
	return func(other string) bool { return strings.EqualFold(name, other) }
}

// lookUp is for what the user has said of a column.
func lookUp(said map[string]string, column string) string {
	for name, value := range said {
		if strings.EqualFold(name, column) {
			return value
		}
	}
	return ""
}

// find returns the column that has a name, or that fills the field at a JSON Pointer, or -1.
func (d Dialect) find(header []string, field string) int {
	if column := slices.IndexFunc(header, named(field)); column >= 0 {
		return column
	} else if pointer := jsontext.Pointer(field); pointer.IsValid() {
		field = strings.Join(slices.Collect(pointer.Tokens()), ".")
	}
	return slices.IndexFunc(header, func(name string) bool { return strings.EqualFold(cmp.Or(lookUp(d.Rename, name), name), field) })
}

// place gives a column its member of the body. Dots in a name lead into objects.
func (t *table) place(column int) error {
	name := t.header[column]
	path := pathIn(t.Schema, cmp.Or(lookUp(t.Rename, name), name))
	if path == nil && slices.Contains(t.sources, column) {
		return nil
	} else if path == nil {
		return fmt.Errorf("the column %q is none of %s's fields, %q; use --rename '%s=FIELD' or --ignore '%[4]s'", name, t.Message, slices.Sorted(maps.Keys(t.Schema.Properties)), name)
	}
	at := &t.body
	for depth, step := range path {
		i := slices.IndexFunc(at.members, func(m *member) bool { return m.name == step.name })
		if i < 0 {
			at.members, at = append(at.members, step), step
		} else if at = at.members[i]; at.column >= 0 || depth == len(path)-1 {
			return fmt.Errorf("the column %q is for a field that another column fills", name)
		}
	}
	at.column, at.kind = column, cmp.Or(map[string]string{"text": "string", "json": "json"}[lookUp(t.As, name)], kindOf(at.schema))
	if at.kind == "" {
		return fmt.Errorf("the column %q is for a field that takes any JSON; say what its cells are, with --as '%[1]s=text' or --as '%[1]s=json'", name)
	}
	return nil
}

// pathIn returns the members that lead to a field, or nil if there is none.
func pathIn(object *jsonschema.Schema, field string) []*member {
	first, rest, deeper := strings.Cut(field, ".")
	if object.Properties[field] != nil {
		first, deeper = field, false
	}
	name, schema := property(object, first)
	if schema == nil {
		return nil
	}
	path := []*member{{name: name, schema: schema, column: -1, optional: !slices.Contains(object.Required, name) || slices.Contains(schema.Types, "null")}}
	if !deeper {
		return path
	} else if below := pathIn(schema, rest); below != nil {
		return append(path, below...)
	}
	return nil
}

// isHeader finds the header again, where files have been joined.
func (t *table) isHeader(row []string) bool {
	return slices.EqualFunc(row, t.header, func(cell, name string) bool { return strings.Trim(cell, " \ufeff") == name })
}

func (t *table) read(item *Item, row []string) (err error) {
	if len(row) != len(t.header) { // even if the last are empty, since a stray separator may have moved the others
		return fmt.Errorf("it has %d cells, and the header has %d", len(row), len(t.header))
	}
	size := 2
	for i, cell := range row {
		if size += len(t.header[i]) + len(cell) + 6; !utf8.ValidString(cell) {
			return errNotUTF8
		} else if t.header[i] == "" && !isBlank(row[i:i+1]) {
			return fmt.Errorf("it has %.40q in column %d, which has no name: give it one, and --ignore that if you like", cell, i+1)
		}
	}
	if err := t.address(item, func(i int) (string, error) { return t.name(row[t.sources[i]]) }); err != nil {
		return err
	}
	item.Body, err = t.appendObject(make([]byte, 0, size), &t.body, row)
	return err
}

// appendObject leaves out the members that the row has nothing for.
func (t *table) appendObject(out []byte, object *member, row []string) (_ []byte, err error) {
	out = append(out, '{')
	for _, m := range object.members {
		if m.optional && m.isEmpty(row) {
			continue
		}
		out, _ = jsontext.AppendQuote(out, m.name)
		if out = append(out, ':'); m.column < 0 {
			out, err = t.appendObject(out, m, row)
		} else if out, err = t.appendCell(out, m, row[m.column]); err != nil {
			err = fmt.Errorf("%s: %w", t.header[m.column], err)
		}
		if err != nil {
			return nil, err
		}
		out = append(out, ',')
	}
	return append(bytes.TrimSuffix(out, []byte(",")), '}'), nil
}

func (m *member) isEmpty(row []string) bool {
	if m.column >= 0 {
		return row[m.column] == ""
	}
	return !slices.ContainsFunc(m.members, func(m *member) bool { return !m.isEmpty(row) })
}
