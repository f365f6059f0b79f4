package members

import (
	"cmp"
	"encoding"
	"maps"
	"reflect"
	"slices"
	"strings"

	"github.com/keelhaul/keelhaul/internal/values"
)

// A MarshalJSON may write unexported fields, under any names and in any shape. So no member can be matched with one
// of those, and the two types are compared instead.

// hidden describes a struct's unexported fields that are stored, with those of the structs that it embeds. It is never nil, which is left for a node that does not say.
func (d *describer) hidden(t, beneath reflect.Type) map[string]int {
	found, seen := map[string]int{}, map[reflect.Type]bool{}
	var add func(owner reflect.Type, byMethods bool)
	add = func(owner reflect.Type, byMethods bool) {
		seen[owner], byMethods = true, byMethods || values.IsByMethods(owner)
		for f := range owner.Fields() {
			name, _, _ := strings.Cut(f.Tag.Get("store"), ",")
			inner := f.Type
			if inner.Kind() == reflect.Pointer {
				inner = inner.Elem()
			}
			switch {
			case name == "-", f.Name == "_", f.Tag.Get("json") == "-":
			case name == "" && f.Anonymous && inner.Kind() == reflect.Struct:
				if !seen[inner] {
					add(inner, byMethods)
				}
			case !f.IsExported() && (name != "" || byMethods): // methods store a field that has no tag too
				found[strings.ToLower(cmp.Or(name, f.Name))] = d.describe(f.Type, beneath)
			}
		}
	}
	add(t, values.IsByMethods(beneath) && t.PkgPath() == beneath.PkgPath()) // its methods cannot reach into another package's
	return found
}

// kinds describes what an interface may hold. It is nil if that has not been declared.
func (d *describer) kinds(union, beneath reflect.Type) (found map[string]int) {
	kinds := values.KindsOf(union)
	for _, name := range slices.Sorted(maps.Keys(kinds)) { // in order, for the outline's hash
		if found == nil {
			found = map[string]int{}
		}
		if kinds[name] != nil {
			found[strings.ToLower(name)] = d.describe(kinds[name], beneath)
		}
	}
	return found
}

// marshals reports whether a part has a MarshalJSON that may write members, or lies beneath one. A time has none to write.
func (p Part) marshals() bool {
	isWord := p.typ == nil || has[encoding.TextMarshaler](p.typ)
	return len(p.Fields)+len(p.Hidden) > 0 || p.Hidden != nil && !isWord && !p.Dropped
}
