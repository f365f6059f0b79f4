package members

import (
	"cmp"
	"maps"
	"reflect"
	"slices"
	"strings"

	"github.com/keelhaul/keelhaul/internal/values"
)

// A MarshalJSON may write unexported fields, under any names and in any shape. So no member can be matched with one
// of those, and the two types are compared instead: if the reader has passed over a member, any that the writer lacks may have moved there.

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

// Hides reports whether a marshaler within the type may write such a field.
func (o Outline) Hides() bool {
	return slices.ContainsFunc(o, func(p Part) bool { return len(p.Hidden) > 0 })
}

// CheckHidden fails if the writer lacks such a field, or one within it, and has some field that the reader lacks.
func (o Outline) CheckHidden(writer Outline) error {
	if name := o.lackedBy(writer, false); name != "" && writer.lackedBy(o, true) != "" {
		return errMoved(name)
	}
	return nil
}

// lackedBy names a field that the other has not. Unless all count, it must be hidden or lie within one that is, and is lacking too if the other drops it.
func (o Outline) lackedBy(other Outline, all bool) string {
	type pair struct {
		mine, theirs int
		counts       bool
	}
	queue := []pair{{counts: all}}
	for i := 0; i < len(queue); i++ {
		mine, theirs := o.part(queue[i].mine), other.part(queue[i].theirs)
		own, others := mine.inner(), theirs.inner()
		if theirs.Hidden == nil && theirs.Members == nil && theirs.Elem == nil {
			continue
		}
		for _, name := range slices.Sorted(maps.Keys(own)) {
			_, hidden := mine.Hidden[name]
			namesake, has := others[name]
			switch next := (pair{own[name], namesake, queue[i].counts || hidden}); {
			case o.part(next.mine).Dropped:
			case next.counts && name != "" && (!has || !all && other.part(namesake).Dropped):
				return name
			case has && !slices.Contains(queue, next):
				queue = append(queue, next)
			}
		}
	}
	return ""
}

// inner has all that lies directly within a part. An element has no name.
func (p Part) inner() map[string]int {
	parts := map[string]int{}
	for _, some := range []map[string]int{p.Hidden, p.Fields, p.Members} {
		maps.Copy(parts, some)
	}
	if p.Elem != nil {
		parts[""] = *p.Elem
	}
	return parts
}
