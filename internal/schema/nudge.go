package schema

import (
	"reflect"
	"slices"
	"strings"
)

// carries reports whether any of some members holds a part of the value, though no probe has shown it. An
// unmarshaler that objects to nothing may heed only the few names of an enum. Those cannot be guessed,
// but its marshaler knows them. So each number and flag of the value is nudged, and whatever the
// marshaler then writes for the member is given to the unmarshaler. An enum that is kept
// as text shows itself by being written in that member, and in no other.
func (p *probe) carries(members []path) bool {
	patterns := map[string]bool{}
	return slices.ContainsFunc(members, func(member path) bool {
		pattern := patternOf(p.given, member)
		if patterns[pattern] || len(patterns) == fewMembers {
			return false
		}
		patterns[pattern] = true
		small, at := p.narrowed(member)
		if !small.reads() {
			small, at = p, member
		}
		return small.heedsItsOwn(at)
	})
}

// patternOf is a member's path, without indexes and the keys of large maps.
func patternOf(value any, member path) string {
	names := make(path, len(member))
	for depth, step := range member {
		if object, named := value.(map[string]any); named && (len(object) <= fewMembers || depth == len(member)-1) {
			names[depth] = step
		}
		value = path{step}.of(value)
	}
	return names.key()
}

func (p *probe) heedsItsOwn(member path) bool {
	value, _ := p.try()
	baseline, _ := p.try()
	if value == nil || baseline == nil {
		return false
	}
	object, name := member[:len(member)-1].of(p.given).(map[string]any), member.name()
	defer func(given any) { object[name] = given }(object[name])
	first, _ := p.marshal(value)
	n := nudging{left: 2 * fewMembers}
	return n.each(reflect.ValueOf(value).Elem(), reflect.ValueOf(baseline).Elem(), func() bool {
		defer func() { _ = recover() }() // the marshaler objects, or no longer writes the member
		data, err := p.marshal(value)
		if err != nil {
			return false
		}
		written := tree(data)
		if showsOnlyIn(member, tree(first), written) {
			return true
		}
		object[name] = member.of(written)
		other, ok := p.try()
		return ok && !identical(baseline, other)
	})
}

// showsOnlyIn reports whether a nudged text has come out in a member, and changed nothing else.
func showsOnlyIn(member path, before, after any) (shows bool) {
	var found divergences
	found.find(before, after, nil)
	for _, d := range found {
		if len(d.at) < len(member) || !slices.Equal(d.at[:len(member)], member) {
			return false
		}
		text, _ := d.written.(string)
		shows = shows || strings.Contains(strings.ToLower(text), nudgedText)
	}
	return shows
}

// nudging changes the numbers, flags and texts of a value, one at a time.
type nudging struct{ left int } // how many more parts it may visit

const nudgedText = "nudged"

// each reports whether try holds after any one change. The twin was read from
// the same JSON, so whatever the two share is global, and is left alone.
func (n *nudging) each(v, twin reflect.Value, try func() bool) bool {
	if n.left--; n.left < 0 {
		return false
	}
	kind := v.Kind()
	if (kind == reflect.Pointer || kind == reflect.Slice || kind == reflect.Map) && (v.IsNil() || twin.IsNil() || v.Pointer() == twin.Pointer()) {
		return false
	}
	switch {
	case kind == reflect.Bool:
		defer v.SetBool(v.Bool())
		v.SetBool(!v.Bool())
		return try()
	case v.CanInt():
		defer v.SetInt(v.Int())
		v.SetInt(v.Int() ^ 1)
		return try()
	case v.CanUint():
		defer v.SetUint(v.Uint())
		v.SetUint(v.Uint() ^ 1)
		return try()
	case kind == reflect.String:
		defer v.SetString(v.String())
		v.SetString(nudgedText)
		return try()
	case kind == reflect.Pointer:
		return n.each(v.Elem(), twin.Elem(), try)
	case kind == reflect.Struct:
		for i := range v.NumField() {
			if f := v.Type().Field(i); mayHoldData(f) && n.each(exposed(v.Field(i)), exposed(twin.Field(i)), try) {
				return true
			}
		}
	case kind == reflect.Slice || kind == reflect.Array:
		for i := range min(v.Len(), twin.Len(), 2) {
			if n.each(v.Index(i), twin.Index(i), try) {
				return true
			}
		}
	case kind == reflect.Map:
		for _, key := range v.MapKeys() {
			was, other := v.MapIndex(key), twin.MapIndex(key)
			if !other.IsValid() {
				continue
			}
			element := withAddress(was)
			found := n.each(element, withAddress(other), func() bool { v.SetMapIndex(key, element); return try() })
			if v.SetMapIndex(key, was); found {
				return true
			}
		}
	}
	return false
}

// mayHoldData rules out the insides of locks and times, which other goroutines may use, and which must never be changed.
func mayHoldData(f reflect.StructField) bool {
	return f.Name != "_" && f.PkgPath != "sync" && f.PkgPath != "sync/atomic" && f.PkgPath != "time"
}
