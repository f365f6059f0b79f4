// Package members lets a client tell a field that has moved from one that was added.
//
// An answer is JSON, which leaves out empty fields. So when it has a member that the client's type
// lacks, and lacks a field that the type has, it may be of a release that has added one field, or of one
// that has renamed or moved it. To show a zero is right in the first case and wrong in the second, and
// the answer looks the same in both. Only the [Outline] of the node's own type can say: see [Reading].
//
// A message comes with no outline, nor does a reply, which a repeat gets as its first release wrote it.
// For those the gate on deploys keeps each release's [Form], and admits none that another's client would misread.
package members

import (
	"cmp"
	"encoding"
	"encoding/json"
	"reflect"
	"strings"
	"sync"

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
	// For an interface beneath a MarshalJSON it has the kinds, and for a list or a map with that method the element, which has no name.
	Hidden map[string]int `json:"hidden,omitzero"`
	// Dropped marks a field that is read and discarded.
	Dropped bool `json:"dropped,omitempty"`
	// Zero is that of an enum.
	Zero *values.EnumZero `json:"zero,omitempty"`

	// These are only in a reader's own outline.
	tags map[string]tagged // of its Members or Fields
	typ  reflect.Type
}

// tagged is how a field lies in its struct.
type tagged struct {
	omits    bool // it has omitempty or omitzero
	pointer  bool
	embedded bool // through a pointer
}

var outlines sync.Map // by reflect.Type

// Of is the outline of a type.
func Of(t reflect.Type) Outline {
	o, known := outlines.Load(t)
	if !known {
		o, _ = outlines.LoadOrStore(t, describe(t))
	}
	return o.(Outline)
}

func describe(t reflect.Type) Outline {
	d := describer{at: map[placed]int{}}
	d.describe(t, nil)
	return d.parts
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
	} else if isScalar(t) {
		beneath = nil // nothing lies within it
	}
	if i, known := d.at[placed{t, beneath}]; known {
		return i
	}
	i, p := len(d.parts), Part{Dropped: t == reflect.TypeFor[values.Dropped](), Zero: values.ZeroOfEnum(t), typ: t}
	d.at[placed{t, beneath}], d.parts = i, append(d.parts, p)
	kind := t.Kind()
	switch contains := kind == reflect.Slice || kind == reflect.Array || kind == reflect.Map; {
	case has[json.Marshaler](t) && kind == reflect.Struct:
		p.Fields, p.tags = d.members(t, t)
		p.Hidden = d.hidden(t, t)
	case has[json.Marshaler](t) && contains && !isScalar(t.Elem()):
		p.Hidden = map[string]int{"": d.describe(t.Elem(), t)}
	case has[json.Marshaler](t), has[encoding.TextMarshaler](t):
	case kind == reflect.Interface && beneath != nil:
		p.Hidden = d.kinds(t, beneath)
	case contains:
		p.Elem = new(d.describe(t.Elem(), beneath))
	case kind == reflect.Struct:
		if p.Members, p.tags = d.members(t, beneath); beneath != nil {
			p.Hidden = d.hidden(t, beneath)
		}
	}
	d.parts[i] = p
	return i
}

func isScalar(t reflect.Type) bool { return t.Kind() < reflect.Array || t.Kind() == reflect.String }

func has[Method any](t reflect.Type) bool {
	return reflect.PointerTo(t).Implements(reflect.TypeFor[Method]())
}

// members goes through embedded structs level by level, since the shallowest field of a name is the one that counts.
func (d *describer) members(t, beneath reflect.Type) (map[string]int, map[string]tagged) {
	found, tags, byPointer := map[string]int{}, map[string]tagged{}, map[reflect.Type]bool{t: false}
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
				if _, seen := byPointer[inner]; !seen {
					byPointer[inner], queue = byPointer[queue[0]] || inner != f.Type, append(queue, inner)
				}
			case !taken:
				found[name] = d.describe(f.Type, beneath)
				tags[name] = tagged{omits: strings.Contains(options, "omit"), pointer: inner != f.Type, embedded: byPointer[queue[0]]}
			}
		}
	}
	return found, tags
}

func (o Outline) part(i int) Part {
	if i < 0 || i >= len(o) {
		return Part{}
	}
	return o[i]
}
