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
	names   map[string]bool // that a column may have, in lower case; true for the header's own
	sources []int           // the columns of the key and of the IDFields
	body    member
}

// member is a part of the body: a column's value, or an object of other members.
type member struct {
	name     string
	schema   *jsonschema.Schema
	required bool
	members  []*member
	column   int    // or -1
	kind     string // of its JSON, as in a schema
}

func newTable(l *Layout, d Dialect, header []string, separator rune) (*table, error) {
	t := &table{Layout: l, cells: cells{Dialect: d, separator: separator}, header: header, names: map[string]bool{}, body: member{schema: l.Schema, column: -1}}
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
	for _, name := range slices.Concat(d.Ignore, slices.Collect(maps.Keys(d.Rename))) {
		t.names[strings.ToLower(name)] = false
	}
	for column, name := range header {
		if name != "" {
			t.names[strings.ToLower(name)] = true
		}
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
	if len(l.Earlier) > 0 {
		t.body.complete()
	}
	return t, cmp.Or(t.checkForm(), t.checkDefaults(&t.body, ""))
}

// checkForm fails if a field that complete could not add is all that tells the rows from an earlier form.
func (t *table) checkForm() error {
	for _, form := range t.Earlier {
		added := slices.DeleteFunc(slices.Clone(t.Schema.Required), func(name string) bool { return pathIn(form, name) != nil })
		if len(added) > 0 && !slices.ContainsFunc(added, t.body.has) {
			return fmt.Errorf("the field %q needs a column, or the rows could be taken for an earlier form of %s", added[0], t.Message)
		}
	}
	return nil
}

func (m *member) has(name string) bool {
	return slices.ContainsFunc(m.members, func(m *member) bool { return m.name == name })
}

// complete adds the required members that no column fills, if their zero is known. A body that lacked one might be taken for an earlier form.
func (m *member) complete() {
	for _, within := range m.members {
		if within.column < 0 {
			within.complete()
		}
	}
	for _, name := range m.schema.Required {
		if schema := m.schema.Properties[name]; !m.has(name) && zeroOf(schema) != "" {
			m.members = append(m.members, &member{name: name, schema: schema, required: true, column: -1})
		}
	}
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
	field := cmp.Or(lookUp(t.Rename, name), name)
	path := pathIn(t.Schema, field)
	switch {
	case path != nil:
	case slices.ContainsFunc(t.Earlier, func(form *jsonschema.Schema) bool { return pathIn(form, field) != nil }):
		return fmt.Errorf("%q is a field of an earlier form of %s, and CSV fills only the present one; use --rename '%s=FIELD' or --ignore '%[3]s'", field, t.Message, name)
	case field != name && !t.addresses(field):
		return fmt.Errorf("--rename gives the column %q to %q, which is none of %s's fields, %q", name, field, t.Message, slices.Sorted(maps.Keys(t.Schema.Properties)))
	case slices.Contains(t.sources, column):
		return nil
	default:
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
	at.column, at.kind = column, kindOf(at.schema)
	if as := lookUp(t.As, name); as == "json" {
		at.kind = as
	} else if as == "text" && at.kind != "integer" && at.kind != "number" { // of those it says only how a key or an id is read
		at.kind = "string"
	}
	if at.kind == "" {
		return fmt.Errorf("the column %q is for a field that takes any JSON; say what its cells are, with --as '%[1]s=text' or --as '%[1]s=json'", name)
	}
	return nil
}

// addresses reports whether a field is named as that of the key or of the id.
func (t *table) addresses(field string) bool {
	return slices.ContainsFunc(append([]string{t.Key, t.Declared.KeyFrom, t.Declared.IDFrom}, t.IDFields...), func(named string) bool {
		return Dialect{}.find([]string{field}, named) == 0
	})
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
	path := []*member{{name: name, schema: schema, column: -1, required: slices.Contains(object.Required, name)}}
	if !deeper {
		return path
	} else if below := pathIn(schema, rest); below != nil {
		return append(path, below...)
	}
	return nil
}

// isHeader is true of every row of several names that could head a file which is imported alone, so joined files are read as they would be apart.
// It is also true of some that could not, and the import then stops and asks: those that have the key's name and another, all names but the
// key's, or two names and the wrong width. Nothing in a file tells any other header from data.
func (t *table) isHeader(row []string) bool {
	if t.OneHeader {
		return false
	}
	cells := headings(row)
	key, own, others := t.find(cells, t.Key), 0, 0
	for i, cell := range cells {
		isOwn, known := t.names[strings.ToLower(cell)]
		if known = known || key >= 0 && cell != "" && (pathIn(t.Schema, cell) != nil || t.addresses(cell)); !known || slices.ContainsFunc(cells[:i], named(cell)) {
			continue
		}
		if isOwn {
			own++
		}
		if i != key {
			others++
		}
	}
	return key >= 0 && others > 0 || own >= 2 && (own >= len(row)-1 || len(row) != len(t.header)) || slices.Equal(cells, t.header)
}

// rowsWithin is how many rows a program that quotes nothing would have meant, or 1 if the row cannot be such a program's.
func (t *table) rowsWithin(row []string) (rows int) {
	if len(row) == 1 || !slices.ContainsFunc(row, func(cell string) bool { return strings.Contains(cell, "\n") }) {
		return 1
	}
	for line := range strings.SplitSeq(strings.Join(row, string(t.separator)), "\n") {
		if rows++; strings.Count(line, string(t.separator)) != len(row)-1 {
			return 1
		}
	}
	return rows
}

func (t *table) read(item *Item, row []string) (err error) {
	if len(row) != len(t.header) { // even if the last are empty, since a stray separator may have moved the others
		return fmt.Errorf("it has %d cells, and the header has %d", len(row), len(t.header))
	}
	if rows := t.rowsWithin(row); rows > 1 {
		return fmt.Errorf("its quotes join %d lines that could each be a row: if the quotes belong to the texts, put quotes around those cells and double the ones within; otherwise import it as JSON Lines", rows)
	}
	size := 2
	for i, cell := range row {
		if size += len(t.header[i]) + len(cell) + 6; !utf8.ValidString(cell) {
			return errNotUTF8
		} else if t.header[i] == "" && !isBlank(row[i:i+1]) {
			return fmt.Errorf("it has %.40q in column %d, which has no name: give it one, and --ignore that if you like", cell, i+1)
		}
	}
	if err := t.address(item, func(i int) (string, error) { return t.source(i, row) }); err != nil {
		return err
	}
	item.Body, err = t.appendObject(make([]byte, 0, size), &t.body, row)
	return err
}

// source reads a row's key for 0, and then each part of its id. Earlier releases read CR LF as LF, and a row must not count again
// under another id, or at another actor.
func (t *table) source(i int, row []string) (string, error) {
	name, err := t.name(t.header[t.sources[i]], row[t.sources[i]])
	if i == 0 && strings.Contains(name, "\r\n") {
		return "", fmt.Errorf("%.40q has a CR LF, which earlier releases took for LF: save it with the one that the actor's key has, as JSON Lines", name)
	}
	return strings.ReplaceAll(name, "\r\n", "\n"), err
}

// appendObject leaves out the members that the row has nothing for, unless that could be taken for an earlier form, or for a default.
func (t *table) appendObject(out []byte, object *member, row []string) (_ []byte, err error) {
	out = append(out, '{')
	for _, m := range object.members {
		null := m.isEmpty(row) && slices.Contains(m.schema.Types, "null")
		if !hasDefaults(object.schema) && (!m.required && m.isEmpty(row) || null && len(t.Earlier) == 0) {
			continue
		}
		out, _ = jsontext.AppendQuote(out, m.name)
		switch out = append(out, ':'); {
		case null:
			out = append(out, "null"...)
		case m.column >= 0:
			if out, err = t.appendDeclared(out, object, m, row[m.column]); err != nil {
				err = fmt.Errorf("%s: %w", t.header[m.column], err)
			}
		case m.members != nil:
			out, err = t.appendObject(out, m, row)
		default:
			out = append(out, zeroOf(m.schema)...)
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
