package members

import (
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"slices"
)

// CheckZeros fails if some valid JSON leaves out an enum whose 0 is another value for the reader than for the writer.
func (o Outline) CheckZeros(data []byte, writer Outline) error {
	isEnum := func(p Part) bool { return p.Zero != nil }
	if !slices.ContainsFunc(o, isEnum) || !slices.ContainsFunc(writer, isEnum) {
		return nil
	}
	name := walk(data, o.withoutMarshalers(), writer.withoutMarshalers()).renumbered
	if name == "" {
		name = o.renumberedBeneathMarshaler(writer)
	}
	if name == "" {
		return nil
	}
	return fmt.Errorf("the node leaves out the field %q when it is 0, and its enum has another name for 0 than this program's: build this program with the nodes' types", name)
}

func (p Part) renumbers(other Part) bool {
	return p.Zero != nil && other.Zero != nil && !p.Zero.Means(*other.Zero) && !p.readsAsZero(other.Zero.Name)
}

// readsAsZero reports whether the reader knows a name for its own 0. One type may spell that in two ways, as by the local time zone.
// That proves nothing of a type which takes any name.
func (p Part) readsAsZero(name string) bool {
	defer func() { _ = recover() }()
	read := reflect.New(p.typ)
	return json.Unmarshal([]byte(name), read.Interface()) == nil && read.Elem().IsZero() && json.Unmarshal([]byte(`"no such name"`), read.Interface()) != nil
}

// renumberedBeneathMarshaler names such an enum that a tag omits. No JSON shows whether a marshaler has written it.
func (o Outline) renumberedBeneathMarshaler(writer Outline) string {
	type pair struct {
		mine, theirs   int
		name           string
		beneath, omits bool
	}
	queue := []pair{{}}
	for i := 0; i < len(queue); i++ {
		at := queue[i]
		mine, theirs := o.part(at.mine), writer.part(at.theirs)
		if at.beneath && at.omits && mine.renumbers(theirs) {
			return at.name
		}
		own, others := mine.inner(), theirs.inner()
		for _, name := range slices.Sorted(maps.Keys(own)) {
			namesake, has := others[name]
			tag := mine.tags[name]
			next := pair{own[name], namesake, name, at.beneath || mine.Hidden != nil || theirs.Hidden != nil, (at.omits || tag.omits) && !tag.pointer}
			if name == "" {
				next.name, next.omits = at.name, at.omits && mine.isArray()
			}
			if has && !slices.Contains(queue, next) {
				queue = append(queue, next)
			}
		}
	}
	return ""
}
