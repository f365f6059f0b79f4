// Package members lets a client tell a field that has moved from one that was added.
//
// An answer is JSON, which leaves out empty fields. So when it has a member that the client's type
// lacks, and lacks a field that the type has, it may be of a release that has added one field, or of one
// that has renamed or moved it. To show a zero is right in the first case and wrong in the second, and
// the answer looks the same in both. Only the [Outline] of the node's own type can say.
package members

import (
	"bytes"
	"cmp"
	"encoding"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"sync"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/keelhaul/keelhaul/internal/values"
)

// Outline has the names that a Go type's JSON may have, at any depth. Its first
// part is the whole type. Parts refer to each other by index, since a type may contain itself.
type Outline []Part

// Part is a struct, a list or a map. One with no Members, Fields or Elem is anything else, and is not looked into.
type Part struct {
	// Members is by name in lower case, as encoding/json matches them.
	Members map[string]int `json:"members,omitzero"`
	Elem    *int           `json:"elem,omitempty"`
	// Fields takes the place of Members for a struct with its own MarshalJSON. That may write other members too, and these in another shape.
	Fields map[string]int `json:"fields,omitempty"`
	// Hidden has the unexported fields of such a struct, or of one within it, by their stored names.
	Hidden map[string]int `json:"hidden,omitzero"`
	// Dropped marks a field that is read and discarded.
	Dropped bool `json:"dropped,omitempty"`

	omits map[string]bool // the fields that are tagged omitempty or omitzero, in a reader's own outline
}

var outlines sync.Map // by reflect.Type

// Of is the outline of a type.
func Of(t reflect.Type) Outline {
	o, known := outlines.Load(t)
	if !known {
		d := describer{at: map[placed]int{}}
		d.describe(t, nil)
		o, _ = outlines.LoadOrStore(t, d.parts)
	}
	return o.(Outline)
}

type describer struct {
	parts Outline
	at    map[placed]int
}

// placed is a type, and the nearest struct around it that has a MarshalJSON, if any.
type placed struct{ typ, beneath reflect.Type }

func (d *describer) describe(t, beneath reflect.Type) int {
	for t.Kind() == reflect.Pointer && t.Name() == "" {
		t = t.Elem()
	}
	if has[json.Marshaler](t) {
		beneath = t
	} else if t.Kind() < reflect.Array || t.Kind() == reflect.String {
		beneath = nil // nothing lies within it
	}
	if i, known := d.at[placed{t, beneath}]; known {
		return i
	}
	i, p := len(d.parts), Part{Dropped: t == reflect.TypeFor[values.Dropped]()}
	d.at[placed{t, beneath}], d.parts = i, append(d.parts, p)
	switch kind := t.Kind(); {
	case has[json.Marshaler](t) && kind == reflect.Struct:
		p.Fields, p.omits = d.members(t, t)
		p.Hidden = d.hidden(t, t)
	case has[json.Marshaler](t), has[encoding.TextMarshaler](t):
	case kind == reflect.Slice, kind == reflect.Array, kind == reflect.Map:
		p.Elem = new(d.describe(t.Elem(), beneath))
	case kind == reflect.Struct:
		if p.Members, p.omits = d.members(t, beneath); beneath != nil {
			p.Hidden = d.hidden(t, beneath)
		}
	}
	d.parts[i] = p
	return i
}

func has[Method any](t reflect.Type) bool {
	return reflect.PointerTo(t).Implements(reflect.TypeFor[Method]())
}

// members goes through embedded structs level by level, since the shallowest field of a name is the one that counts.
func (d *describer) members(t, beneath reflect.Type) (map[string]int, map[string]bool) {
	found, omits, seen := map[string]int{}, map[string]bool{}, map[reflect.Type]bool{t: true}
	for queue := []reflect.Type{t}; len(queue) > 0; queue = queue[1:] {
		for f := range queue[0].Fields() {
			tag, inner := f.Tag.Get("json"), f.Type
			if inner.Kind() == reflect.Pointer {
				inner = inner.Elem()
			}
			given, options, _ := strings.Cut(tag, ",")
			name, embeds := strings.ToLower(cmp.Or(given, f.Name)), f.Anonymous && inner.Kind() == reflect.Struct
			switch _, taken := found[name]; {
			case tag == "-", !f.IsExported() && !embeds:
			case embeds && given == "":
				if !seen[inner] {
					seen[inner], queue = true, append(queue, inner)
				}
			case !taken:
				found[name], omits[name] = d.describe(f.Type, beneath), strings.Contains(options, "omit")
			}
		}
	}
	return found, omits
}

func (o Outline) part(i int) Part {
	if i < 0 || i >= len(o) {
		return Part{}
	}
	return o[i]
}

// Ambiguous reports whether some valid JSON both has a member that the type lacks, and lacks one of its fields.
func (o Outline) Ambiguous(data []byte) bool {
	w := walk(data, o, nil)
	return w.surplus && w.absent
}

// Lacking reports whether some valid JSON lacks one of the type's fields.
func (o Outline) Lacking(data []byte) bool { return walk(data, o, nil).absent }

// CheckReplaced is [Outline.Check] for JSON whose members the type all writes itself. The field that has taken another's place may be omitted.
func (o Outline) CheckReplaced(data []byte, writer Outline) error {
	if w := walk(data, o, writer); w.moved != "" && writer.lackedBy(o, true) != "" {
		return errMoved(w.moved)
	}
	return nil
}

// CheckOmitted is [Outline.CheckReplaced] for JSON that is just what the type writes for what it has read. A marshaler's fields need
// not be its members, and may have been renamed beneath the same JSON. So one counts only if its tag omits it, and the JSON there is not wholly of other names.
func (o Outline) CheckOmitted(data []byte, writer Outline) error {
	if w := walk(data, o, writer); w.omitted != "" && writer.lackedBy(o, true) != "" {
		return errMoved(w.omitted)
	}
	return o.withoutMarshalers().CheckReplaced(data, writer.withoutMarshalers())
}

func (o Outline) withoutMarshalers() Outline {
	plain := slices.Clone(o)
	for i := range plain {
		plain[i].Fields, plain[i].Hidden = nil, nil
	}
	return plain
}

// Within reports whether some JSON differs from another only by lacking members, at any depth.
func Within(data, other []byte) bool { return within(data, other, true) }

// NamesWithin is [Within] whatever texts and numbers the members have.
func NamesWithin(data, other []byte) bool { return within(data, other, false) }

func within(data, other []byte, exact bool) bool {
	parse := func(data []byte, into *any) bool {
		dec := json.NewDecoder(bytes.NewReader(data))
		dec.UseNumber()
		return dec.Decode(into) == nil
	}
	var a, b any
	return bytes.Equal(data, other) || parse(data, &a) && parse(other, &b) && valueWithin(a, b, exact)
}

func valueWithin(a, b any, exact bool) bool {
	switch a := a.(type) {
	case map[string]any:
		others, isObject := b.(map[string]any)
		for name, member := range a {
			if namesake, has := others[name]; !has || !valueWithin(member, namesake, exact) {
				return false
			}
		}
		return isObject
	case []any:
		others, isList := b.([]any)
		return isList && slices.EqualFunc(a, others, func(a, b any) bool { return valueWithin(a, b, exact) })
	}
	return !exact || a == b
}

// ErrOtherWriter means that an outline is not that of the type that wrote the JSON.
var ErrOtherWriter = errors.New("it has a field that neither this program's type nor the node's has, and so a field that it lacks may have been renamed")

// Check fails if some valid JSON lacks one of the type's fields because its writer has no such field.
func (o Outline) Check(data []byte, writer Outline) error {
	switch w := walk(data, o, writer); {
	case w.moved != "":
		return errMoved(w.moved)
	case w.foreign:
		return ErrOtherWriter
	}
	return nil
}

func errMoved(field string) error {
	return fmt.Errorf("the node's type has no field %q, and has others that this program's lacks, so it may have moved: build this program with the nodes' types", field)
}

// walker goes through JSON beside the outlines of its reader and its writer.
type walker struct {
	dec            *jsontext.Decoder
	reader, writer Outline

	surplus, absent bool
	foreign         bool   // some member is not the writer's either
	moved           string // an absent field that the writer lacks
	omitted         string // such a field that counts for [Outline.CheckOmitted]
}

func walk(data []byte, reader, writer Outline) *walker {
	w := &walker{dec: jsontext.NewDecoder(bytes.NewBuffer(data), jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true)), reader: reader, writer: writer}
	_ = w.value(reader.part(0), writer.part(0)) // the JSON has been decoded, so its syntax is sound
	return w
}

func (w *walker) value(mine, theirs Part) error {
	if len(mine.Fields)+len(theirs.Fields) > 0 { // such a field may have moved, but no member is foreign here
		defer func(was bool) { w.foreign = was }(w.foreign)
		mine, theirs = mine.byFields(), theirs.byFields()
	}
	open := w.dec.PeekKind()
	if open != '{' && open != '[' || mine.Members == nil && mine.Elem == nil && theirs.Members == nil && theirs.Elem == nil {
		return w.dec.SkipValue()
	} else if _, err := w.dec.ReadToken(); err != nil {
		return err
	}
	var given map[string]bool
	if mine.Members != nil {
		given = make(map[string]bool, len(mine.Members))
	}
	empty := true
	for next := w.dec.PeekKind(); next != '}' && next != ']'; next = w.dec.PeekKind() {
		name := ""
		empty = false
		if open == '{' {
			token, err := w.dec.ReadToken()
			if err != nil {
				return err
			}
			name = strings.ToLower(token.String())
		}
		myPart, known := w.reader.within(mine, name)
		theirPart, written := w.writer.within(theirs, name)
		if given != nil && known {
			given[name] = true
		}
		w.surplus = w.surplus || !known
		w.foreign = w.foreign || !written && (!known || given == nil)
		if err := w.value(myPart, theirPart); err != nil {
			return err
		}
	}
	for name, i := range mine.Members {
		if given[name] || w.reader.part(i).Dropped {
			continue
		}
		w.absent = true
		if field, written := w.writer.within(theirs, name); written && !field.Dropped {
			continue
		}
		w.moved = min(cmp.Or(w.moved, name), name)
		if _, hidden := theirs.Hidden[name]; mine.omits[name] && !hidden && (empty || len(given) > 0) {
			w.omitted = min(cmp.Or(w.omitted, name), name)
		}
	}
	_, err := w.dec.ReadToken()
	return err
}

func (p Part) byFields() Part {
	if len(p.Fields) > 0 {
		return Part{Members: p.Fields, Hidden: p.Hidden, omits: p.omits}
	}
	return p
}

// within is the part for a member or an element. It reports false only for a name that a struct lacks.
func (o Outline) within(p Part, name string) (Part, bool) {
	if p.Elem != nil {
		return o.part(*p.Elem), true
	} else if i, has := p.Members[name]; has {
		return o.part(i), true
	}
	return Part{}, p.Members == nil
}
