package frozen

import (
	"bytes"
	"encoding/json"
	"reflect"
	"slices"
	"strings"
)

// The [rules] follow the names of members. A marshaler that copies its fields into a struct of its own may choose other names,
// and omit what no tag says. What follows holds the rules against that, by pairing the two releases' Go fields.

// pair is a field of the writer's, and the reader's for it, which may be nil.
type pair struct {
	was, is        *slot
	writer, reader *shape // their structs
}

// eachPair visits them at every depth. A field without a namesake is also paired with each of its [successors].
func eachPair(writer, reader *shape, visit func(pair)) {
	seen := map[[2]*shape]bool{}
	var within func(writer, reader *shape)
	within = func(writer, reader *shape) {
		if writer = writer.pointee(); seen[[2]*shape{writer, reader}] {
			return
		}
		seen[[2]*shape{writer, reader}] = true
		if writer.elem != nil && reader.bare().elem != nil {
			within(writer.elem, reader.bare().elem)
		}
		for _, was := range writer.fields {
			is := namesake(was, writer, reader)
			if visit(pair{was, is, writer, reader}); is != nil {
				within(was.shape, is.shape)
				continue
			}
			within(writer.bare(), reader) // which does nothing unless it is a wrapper
			for _, is := range successors(was, writer, reader.pointee()) {
				visit(pair{was, is, writer, reader})
				within(was.shape, is.shape)
			}
		}
	}
	within(writer, reader)
}

// namesake returns this program's field for one of the writer's, or nil.
func namesake(was *slot, writer, reader *shape) *slot {
	fields := reader.bare().fields
	if is := reader.counterpart(was.name); is != nil {
		return is
	} else if i := slices.IndexFunc(fields, func(f *slot) bool { return writer.hiddenLike(f) == was }); i >= 0 {
		return fields[i]
	}
	return nil
}

// successors returns what a field beneath JSON methods may have become, if it has no namesake: any field that its struct has
// gained. But if as many of its shape have come as have gone, and none has changed places, they have only been renamed.
// And a type that writes no object has no member to omit, so a library may do as it likes within a decimal.
func successors(was *slot, writer, reader *shape) []*slot {
	if !was.code && !reader.code || was.cache || was.kind == kindDropped || writer.bareBeside(reader) != writer {
		return nil
	}
	gained := slices.DeleteFunc(slices.Clone(reader.bareBeside(writer).fields), func(f *slot) bool {
		return f.cache || f.kind == kindDropped || writer.counterpart(f.name) != nil || writer.hiddenLike(f) != nil
	})
	gone := slices.DeleteFunc(slices.Clone(writer.fields), func(f *slot) bool {
		return f.cache || f.kind == kindDropped || namesake(f, writer, reader) != nil
	})
	inOrder := keepOrder(gone, gained)
	if renamed := shapedLike(was, gained); inOrder && len(renamed) >= len(shapedLike(was, gone)) {
		return renamed
	}
	others := slices.DeleteFunc(slices.Clone(gained), func(f *slot) bool { // not those that other fields have been renamed to
		return inOrder && len(shapedLike(f, []*slot{was})) == 0 && len(shapedLike(f, gone)) >= len(shapedLike(f, gained))
	})
	if len(others) > 0 && reader.own && !reader.writesObject() { // last, since it calls a marshaler
		return nil
	}
	return others
}

// keepOrder reports whether the fields that have gone, and those of like shapes that have come, are in the same order.
// If not, two may have traded a pointer: an int and a *int that become a *int and an int look like that.
func keepOrder(gone, gained []*slot) bool {
	matched := func(fields, others []*slot) []*slot {
		return slices.DeleteFunc(slices.Clone(fields), func(f *slot) bool { return len(shapedLike(f, others)) == 0 })
	}
	fewer, more := matched(gone, gained), matched(gained, gone)
	if len(fewer) > len(more) {
		fewer, more = more, fewer
	}
	for _, f := range more {
		if len(fewer) > 0 && len(shapedLike(f, fewer[:1])) > 0 {
			fewer = fewer[1:]
		}
	}
	return len(fewer) == 0
}

// shapedLike returns those of some fields that have the shape of another.
func shapedLike(f *slot, among []*slot) []*slot {
	return slices.DeleteFunc(slices.Clone(among), func(other *slot) bool {
		return !covers(f.shape, other.shape, map[[2]*shape]bool{}) || !covers(other.shape, f.shape, map[[2]*shape]bool{})
	})
}

// bareBeside is [shape.bare], unless the other release's struct shows that the only field is one like any other, and is no wrapper's.
func (s *shape) bareBeside(other *shape) *shape {
	if s, other = s.pointee(), other.pointee(); len(s.fields) == 1 && other.bare() == other {
		only := s.fields[0]
		wraps := slices.ContainsFunc(other.fields, func(f *slot) bool { return only.counterpart(f.name) != nil }) // as one of a recursive type may
		renamed := other.own && !wraps && len(shapedLike(only, other.fields)) > 0
		if renamed || other.counterpart(only.name) != nil {
			return s
		}
	}
	return s.bare()
}

// writesObject asks the zero of one of this program's types.
func (s *shape) writesObject() bool {
	defer func() { _ = recover() }()
	data, _ := json.Marshal(reflect.New(s.typ).Interface())
	return bytes.HasPrefix(data, []byte("{"))
}

var separators = strings.NewReplacer("_", "", "-", "")

// counterpart is [shape.field], but also takes max_items for maxItems, since one may be a member's name and the other a Go field's.
func (s *shape) counterpart(name string) *slot {
	if _, f := s.step(name); f != nil {
		return f
	}
	for _, f := range slices.Concat(s.pointee().fields, s.bare().fields) {
		if strings.EqualFold(separators.Replace(f.name), separators.Replace(name)) {
			return f
		}
	}
	return nil
}

// hiddenLike returns the writer's unexported field that has the Go name of one of this program's, whatever that is called in JSON.
func (s *shape) hiddenLike(own *slot) *slot {
	fields := s.bare().fields
	if i := slices.IndexFunc(fields, func(f *slot) bool { return f.hidden && !f.cache && strings.EqualFold(f.name, own.goName) }); i >= 0 {
		return fields[i]
	}
	return nil
}

// mayBeOptional reports whether a writer's field may have had a way to be unset that a reader's, which may be nil, has not.
func (f *slot) mayBeOptional(reader *slot) bool {
	if reader != nil && (reader.tellsNilFromZero() || reader.isOptionalFor(f) || reader.kind == kindUnknown || reader.kind == kindDropped) {
		return false
	}
	return f.tellsNilFromZero() || f.own && f.kind == kindStruct && !f.plainZero && (reader == nil || reader.kind != kindStruct)
}
