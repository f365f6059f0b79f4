package frozen

import (
	"reflect"
	"slices"

	"github.com/keelhaul/keelhaul/internal/values"
)

// Dropped is the type of a field whose stored values are to be discarded.
type Dropped = values.Dropped

// isDropped reports whether a lacking member is that of a [Dropped] field in t. A marshaler may give the JSON
// another outline than the type has. The field's struct is then known by the other members that it has written.
func (d divergence) isDropped(t reflect.Type) bool {
	if d.at.dropped(t) {
		return true
	}
	object, _ := d.written.(map[string]any)
	return anyStructIn(t, func(t reflect.Type) bool {
		fields := placesOf(t)
		return slices.ContainsFunc(fields, func(f place) bool { return f.name == d.at.name() && t.FieldByIndex(f.index).Type == droppedType }) &&
			!slices.ContainsFunc(fields, func(f place) bool {
				_, written := object[f.name]
				return f.exported && !f.optional && f.name != "-" && !written
			})
	}) && !d.at.parent().leadsToAnotherStruct(t, d.at.name())
}

// leadsToAnotherStruct reports whether the path leads to a struct in t that encoding/json could write, and that has no field of some name.
func (p path) leadsToAnotherStruct(t reflect.Type, name string) bool {
	t = p.in(t)
	return t != nil && pointee(t).Kind() == reflect.Struct && (path{name}).in(t) == nil &&
		!slices.ContainsFunc(placesOf(pointee(t)), func(f place) bool { return !f.exported })
}
