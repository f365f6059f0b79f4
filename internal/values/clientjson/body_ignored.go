package clientjson

import (
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strings"
)

// changedFields judges the members of a client's JSON that a type with an unmarshaler writes again with another
// value. It may have normalised them. Or it may never have read them, as when a struct has gained a field and its
// unmarshaler has not.
type changedFields struct {
	probe                  // of its own, so that it uses up none of the work that lacking members may take
	read  map[fieldID]bool // those of which some member is known to be read
}

// fieldID is a field of a struct. It has no name for the values of a map.
type fieldID struct {
	owner reflect.Type
	name  string
}

// ignores reports whether a member is for one of the type's fields, and is not read. One that has no field is derived.
func (c *changedFields) ignores(d divergence) bool {
	member := d.at.member()
	if len(member) == 0 || member.in(c.typ) == nil || respells(d) {
		return false
	}
	field := fieldID{owner: pointee(member[:len(member)-1].in(c.typ))}
	if field.owner.Kind() == reflect.Struct {
		field.name = strings.ToLower(member.name())
	}
	// The elements of a list may be of different kinds, so each that has come out empty is asked about while the work lasts.
	if c.read[field] && (!empty(d.written) || c.spent()) {
		return false
	}
	asker := &c.probe
	if c.spent() { // a type has few fields, so each can still be asked about once
		asker = &probe{coding: c.coding, given: c.given}
	}
	c.read[field] = asker.knows(member) || asker.decodesAsAny(member)
	return !c.read[field]
}

// beyondFloat is the one value that encoding/json will not put in an any. It passes over it in a member that it has no field for.
const beyondFloat = json.Number("1e999")

// decodesAsAny reports whether an unmarshaler has an any for just this member. Its output need not show that, if it takes most values for its default.
func (p *probe) decodesAsAny(member path) bool {
	readsWith := func(name string) bool {
		small, at := p.narrowed(member)
		at.parent().of(small.given).(map[string]any)[name] = beyondFloat
		defer func() { p.bytes += small.bytes }()
		return small.reads()
	}
	return !readsWith(member.name()) && readsWith(member.name()+" for which no type has a field")
}

// respells reports whether a value is written in another case, or as something of another kind of JSON that is not zero, or is an empty text. A client that sends it so
// means a form that the unmarshaler takes. If that is of the default, and any other value gives the default too, no probe could tell.
func respells(d divergence) bool {
	given, text := d.value.(string)
	written, _ := d.written.(string)
	return text && (given == "" || strings.EqualFold(strings.TrimSpace(given), written)) || !empty(d.written) && reflect.TypeOf(d.value) != reflect.TypeOf(d.written)
}

// misfit judges a part of a client's JSON that was not written again, by the Go type that is in its place.
// It leaves the members of objects, which become divergences of their own.
func (p *probe) misfit(given any, at path) error {
	t, options := at.follow(p.typ)
	if t == nil || t == droppedType {
		return nil
	}
	quotedNull := given == "null" && takesQuotes(t) && slices.Contains(strings.Split(options, ","), "string")
	if (given == nil || quotedNull) && len(at) > 0 && !nullable(t) && !strings.Contains(options, "omit") && !schemaOf(t).root.readsNull() {
		return p.errNull(at)
	}
	list, _ := given.([]any)
	if t = pointee(t); t.Kind() == reflect.Array && len(list) > t.Len() {
		return fmt.Errorf("a %v has room for %d elements, not %d", t, t.Len(), len(list))
	}
	for i, element := range list {
		if err := p.misfit(element, append(at, i)); err != nil {
			return err
		}
	}
	return nil
}

func (p *probe) errNull(at path) error {
	return fmt.Errorf("the value at %.100v in a %v is null, which would be taken for zero: give it a value", at, p.typ)
}
