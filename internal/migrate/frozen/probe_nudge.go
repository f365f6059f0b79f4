package frozen

import (
	"bytes"
	"encoding/json"
	"reflect"
	"slices"
	"strings"
)

// carries reports whether any of some members holds a part of the value, though no probe has shown it. An
// unmarshaler that objects to nothing may heed only the few names of an enum. Those cannot be guessed,
// but its marshaler knows them. So each number and flag of the value is nudged, and whatever the
// marshaler then writes for the member is given to the unmarshaler. An enum that is kept
// as text shows itself by being written in that member, and in no other.
//
// That is done first to one element of each list, in as little JSON as will do. The others
// may be of other kinds, so then it is done to all of them at once.
func (p *probe) carries(members []path) bool {
	patterns, more, work := map[string]bool{}, false, 0
	return slices.ContainsFunc(members, func(member path) bool {
		pattern := patternOf(p.given, member)
		if patterns[pattern] || len(patterns) == fewMembers || work > singlyBytes/4 {
			more = true
			return false
		}
		patterns[pattern] = true
		small, at := p.narrowed(member)
		if !small.reads() {
			small, at, more = p, member, true
		}
		before := small.bytes
		heeds := small.heedsItsOwn([]path{at}, false)
		work += fewMembers * (small.bytes - before) / 3 // it reads three times, and may write once for each part
		return heeds
	}) || more && p.heedsItsOwn(members, true)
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

func (p *probe) heedsItsOwn(members []path, together bool) bool {
	size := p.bytes
	value, _ := p.try()
	size = p.bytes - size
	baseline, _ := p.try()
	if value == nil || baseline == nil {
		return false
	}
	set := func(member path, to any) { member[:len(member)-1].of(p.given).(map[string]any)[member.name()] = to }
	given, keys, likes := make([]any, len(members)), map[string]bool{}, map[string]bool{}
	for i, member := range members {
		given[i], keys[member.key()], likes[member.like()] = member.of(p.given), true, true
	}
	defer func() {
		for i, member := range members {
			set(member, given[i])
		}
	}()
	first, _ := p.marshal(value)
	before := tree(first)
	var latest any // that a nudged value has written
	heeds := func(written any) bool {
		for i, member := range members {
			if set(member, given[i]); member.find(written) != nil {
				set(member, member.find(written))
			}
		}
		other, ok := p.try()
		return ok && !p.identical(baseline, other)
	}
	n := nudging{left: 2 * fewMembers, together: together, spare: probeBytes / 16 / size}
	object, _ := p.given.(map[string]any)
	name, isText := given[0].(string) // one with digits may be an age or a date, beside fields that are all omitted
	n.soleMember = len(object) == 1 && len(members[0]) == 1 && isText && !strings.ContainsAny(name, "0123456789")
	n.showsAsTwo = func() bool { return becameTwo(likes, len(members[0]), before, latest) }
	return heeds(before) || n.each([]twins{{reflect.ValueOf(value).Elem(), reflect.ValueOf(baseline).Elem()}}, func() (heeded, elsewhere bool) {
		defer func() { _ = recover() }() // the marshaler objects
		data, err := p.marshal(value)
		if err != nil || bytes.Equal(data, first) {
			return false, false
		}
		written := tree(data)
		latest = written
		shows, elsewhere := showsIn(keys, likes, len(members[0]), before, written)
		if shows && !elsewhere {
			return true, false
		}
		changed := slices.ContainsFunc(members, func(member path) bool { return !reflect.DeepEqual(member.find(before), member.find(written)) })
		return changed && heeds(written), elsewhere
	})
}

// showsIn reports whether a nudged text has come out in one of some members, and whether anything
// has changed but those and their likes in other elements. The members lie at one depth.
func showsIn(members, likes map[string]bool, depth int, before, after any) (shows, elsewhere bool) {
	var found divergences
	found.find(before, after, nil)
	for _, d := range found {
		if len(d.at) < depth || !likes[d.at[:depth].like()] {
			return false, true
		}
		text, _ := d.written.(string)
		shows = shows || strings.Contains(strings.ToLower(text), nudgedText) && members[d.at[:depth].key()]
	}
	return shows, false
}

// becameTwo reports whether a 1 has become a 2, outside some members and their likes.
func becameTwo(likes map[string]bool, depth int, before, after any) bool {
	var found divergences
	found.find(before, after, nil)
	return slices.ContainsFunc(found, func(d divergence) bool {
		return d.how == changed && (len(d.at) < depth || !likes[d.at[:depth].like()]) && d.value == json.Number("1") && d.written == json.Number("2")
	})
}

// nudging changes the numbers, flags and texts of a value, one at a time.
type nudging struct {
	left     int  // how many more parts it may visit
	spare    int  // how many more times it may try [enumNumbers]
	together bool // it changes a part in all the elements of a list or a map at once
	// soleMember says that the JSON has no member but the one that is asked about, which is a name. A number
	// that brings out no other can then be stored only there, whether or not a name for it has been found.
	soleMember bool
	// showsAsTwo is asked after a trial that has shown elsewhere: see [becameTwo].
	showsAsTwo func() bool
}

const nudgedText = "nudged"

// enumNumbers are those that an enum is likely to have, if they are not consecutive.
var enumNumbers = []int64{2, 3, 4, 5, 8, 10, 16, 20, 30, 32, 40, 50, 64, 100, 128, 200, 256, 1000, -1, 'A', 'B', 'C'}

// twins are a part of a value, and that of another which was read from the same
// JSON. Whatever the two share is global, and is left alone.
type twins struct{ v, twin reflect.Value }

// trial reports whether a change was heeded, and whether it showed outside the members that are asked about.
type trial func() (heeded, elsewhere bool)

// each reports whether any one change is heeded. The parts are of one type, and are changed together.
func (n *nudging) each(parts []twins, try trial) bool {
	if n.left--; n.left < 0 || len(parts) == 0 {
		return false
	}
	v := parts[0].v
	kind := v.Kind()
	if kind == reflect.Pointer || kind == reflect.Slice || kind == reflect.Map {
		parts = slices.DeleteFunc(parts, func(p twins) bool { return p.v.IsNil() || p.twin.IsNil() || p.v.Pointer() == p.twin.Pointer() })
	}
	with := func(change func(reflect.Value)) (heeded, elsewhere bool) {
		was := make([]reflect.Value, len(parts))
		for i, p := range parts {
			was[i] = reflect.New(v.Type()).Elem()
			was[i].Set(p.v)
		}
		for _, p := range parts {
			change(p.v)
		}
		heeded, elsewhere = try()
		for i, p := range parts {
			p.v.Set(was[i])
		}
		return heeded, elsewhere
	}
	var (
		inner  []twins
		heeded bool
	)
	switch {
	case kind == reflect.Bool:
		heeded, _ = with(func(v reflect.Value) { v.SetBool(!v.Bool()) })
	case kind == reflect.String:
		heeded, _ = with(func(v reflect.Value) { v.SetString(nudgedText) })
	case v.CanInt() || v.CanUint():
		int64Type, elsewhere := reflect.TypeFor[int64](), false
		flipped := func(one int64) func(reflect.Value) {
			return func(v reflect.Value) {
				number := v.Convert(int64Type).Int() ^ 1
				if number == 0 {
					number = one
				}
				v.Set(reflect.ValueOf(number).Convert(v.Type()))
			}
		}
		// A 1 may be a step, and a loop would never end on 0. So it is spared that if another member has the number itself.
		// Any other change there proves nothing, since that member may be worked out from an enum.
		heeded, elsewhere = with(flipped(2))
		if !heeded && !(elsewhere && n.showsAsTwo()) && slices.ContainsFunc(parts, func(p twins) bool { return p.v.Convert(int64Type).Int() == 1 }) {
			heeded, elsewhere = with(flipped(0))
		}
		for i := 0; i < len(enumNumbers) && !heeded && !elsewhere && n.spare > 0; i++ { // one that shows elsewhere is kept there
			heeded, elsewhere = with(func(v reflect.Value) { v.Set(reflect.ValueOf(enumNumbers[i]).Convert(v.Type())) })
			n.spare--
		}
		heeded = heeded || n.soleMember && !elsewhere
	case kind == reflect.Pointer:
		for _, p := range parts {
			inner = append(inner, twins{p.v.Elem(), p.twin.Elem()})
		}
		return n.each(inner, try)
	case kind == reflect.Struct:
		for i := 0; i < v.NumField() && !heeded; i++ {
			if inner = nil; mayHoldData(v.Type().Field(i)) {
				for _, p := range parts {
					inner = append(inner, twins{exposed(p.v.Field(i)), exposed(p.twin.Field(i))})
				}
				heeded = n.each(inner, try)
			}
		}
	case kind == reflect.Slice || kind == reflect.Array:
		for _, p := range parts {
			for i := 0; i < min(p.v.Len(), p.twin.Len()) && (i < 2 || n.together && v.Type().Elem().Kind() != reflect.Uint8); i++ {
				inner = append(inner, twins{p.v.Index(i), p.twin.Index(i)})
			}
		}
		return n.elements(inner, try)
	case kind == reflect.Map:
		var stores []func() // elements are changed in copies
		for _, p := range parts {
			for _, key := range p.v.MapKeys() {
				if other := p.twin.MapIndex(key); other.IsValid() {
					element := withAddress(p.v.MapIndex(key))
					inner, stores = append(inner, twins{element, withAddress(other)}), append(stores, func() { p.v.SetMapIndex(key, element) })
				}
			}
		}
		store := func() {
			for _, store := range stores {
				store()
			}
		}
		defer store()
		return n.elements(inner, func() (bool, bool) { store(); return try() })
	}
	return heeded
}

func (n *nudging) elements(all []twins, try trial) bool {
	if n.together {
		return n.each(all, try)
	}
	return slices.ContainsFunc(all, func(one twins) bool { return n.each([]twins{one}, try) })
}
