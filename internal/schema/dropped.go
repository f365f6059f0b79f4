package schema

import (
	"reflect"
	"slices"
)

// Dropped is the type of a field whose stored values are to be discarded.
type Dropped struct{}

// UnmarshalJSON accepts anything.
func (*Dropped) UnmarshalJSON([]byte) error { return nil }

// isDropped reports whether a lacking member is that of a [Dropped] field in t. A marshaler may give the JSON
// another outline than the type has. The field's struct is then known by the other members that it has written.
func (d divergence) isDropped(t reflect.Type) bool {
	if d.at.dropped(t) {
		return true
	}
	return anyStructIn(t, d.mayBeDroppedFrom) && !d.at.parent().leadsToAnotherStruct(t, d.at.name())
}

func (d divergence) mayBeDroppedFrom(t reflect.Type) bool {
	return d.mayLieIn(t) && slices.ContainsFunc(placesOf(t), func(f place) bool { return f.name == d.at.name() && t.FieldByIndex(f.index).Type == droppedType })
}

// mayLieIn reports whether the object around a member has all that a struct always writes.
func (d divergence) mayLieIn(t reflect.Type) bool {
	object, _ := d.written.(map[string]any)
	return !slices.ContainsFunc(placesOf(t), func(f place) bool {
		_, written := object[f.name]
		return f.exported && !f.optional && f.name != "-" && !written
	})
}

// isDroppedFromKind is [divergence.isDropped] for the kinds that a value of some type holds: see stamp_kinds.go.
// No path tells those apart, so there must be no other struct in them that may have lost the member.
func (d divergence) isDroppedFromKind(in reflect.Type, kinds []reflect.Type) bool {
	isRival := func(t reflect.Type) bool {
		writesFields := slices.Contains(kinds, t) || slices.ContainsFunc(placesOf(t), func(f place) bool { return f.exported })
		return writesFields && d.mayLieIn(t) && !d.mayBeDroppedFrom(t)
	}
	return slices.ContainsFunc(kinds, func(t reflect.Type) bool { return anyStructIn(t, d.mayBeDroppedFrom) }) &&
		!slices.ContainsFunc(kinds, func(t reflect.Type) bool { return anyStructIn(t, isRival) }) && !d.at.parent().leadsToAnotherStruct(in, d.at.name())
}

// leadsToAnotherStruct reports whether the path leads to a struct in t that encoding/json could write, and that has no field of some name.
func (p path) leadsToAnotherStruct(t reflect.Type, name string) bool {
	t = p.in(t)
	return t != nil && pointee(t).Kind() == reflect.Struct && (path{name}).in(t) == nil &&
		!slices.ContainsFunc(placesOf(pointee(t)), func(f place) bool { return !f.exported })
}
