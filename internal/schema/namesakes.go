package schema

import (
	"reflect"
	"slices"
)

// namesakes tells apart the members that have one name in the elements of a list. They are first changed all at once, and judged by what is
// then written in their places. That is only a guess: one may follow from another, and a list may be sorted or reversed as it is written.
// Whether the value is read as it is, with just some of them changed, is proof.
type namesakes struct {
	judgement *judgement
	coding
	data    []byte
	value   any // that is read from data
	textFor func(member) []byte
}

// try reads the JSON with some members changed. That costs no other member its own try.
func (n namesakes) try(members []member) (other any, same bool) {
	defer func(bytes int) { n.judgement.bytes = bytes }(n.judgement.bytes)
	defer func() { _ = recover() }() // a method Equal has stumbled, so the value is another
	other = n.judgement.read(n.coding, replaced(n.data, members, n.textFor))
	return other, other != nil && identical(n.value, other)
}

// followers returns those of some members that hold nothing of the value, though they are written differently by
// the other value that was read with all of them changed.
func (n namesakes) followers(members []member, other any) []member {
	owners := map[spot]reflect.Value{}
	for _, m := range list(n.data, reflect.ValueOf(other).Elem()).members {
		owners[m.at] = m.owner
	}
	unchanged := slices.DeleteFunc(slices.Clone(members), func(m member) bool { return !sameOwner(m.owner, owners[m.at]) })
	if len(unchanged) > 0 {
		if _, same := n.try(unchanged); same {
			return unchanged
		}
	}
	// A running total follows from its first or its last. In a list that cannot be found, one number of the value has then changed, and no more.
	if len(members) > 1 && members[0].isNumber(n.data) && changesIn(reflect.ValueOf(n.value).Elem(), reflect.ValueOf(other).Elem(), maxDisturbDepth) == 1 {
		if guess := n.firstUnread(members, members[1:], members[:len(members)-1]); guess != nil {
			return guess
		}
	}
	// What they follow may be kept beside the list, so that its element is unchanged too.
	if len(unchanged) < 2 {
		return nil
	} else if guess := n.firstUnread(members, unchanged[1:], unchanged[:len(unchanged)-1]); guess != nil {
		return guess
	} else if read := n.readAmong(slices.Clone(unchanged)); len(read) > 0 {
		return n.firstUnread(members, without(unchanged, read))
	}
	return nil
}

// firstUnread returns the first of some parts of a group that can be changed without changing the value, or nil.
func (n namesakes) firstUnread(group []member, parts ...[]member) []member {
	for _, part := range parts {
		if len(part) > 0 && !n.meets(part, without(group, part)) {
			if _, same := n.try(part); same {
				return part
			}
		}
	}
	return nil
}

// meets reports whether one of some members would be changed to the number or the date that another has. Their difference may be the step of a loop.
func (n namesakes) meets(changed, others []member) bool {
	texts := map[string]bool{}
	for _, m := range others {
		texts[string(n.data[m.start:m.end])] = m.isNumber(n.data) || n.data[m.named+1] == '"' && isDigit(n.data[m.named+2])
	}
	return slices.ContainsFunc(changed, func(m member) bool { return texts[string(n.textFor(m))] })
}

// readAmong returns those of some members that change the value, each by itself, as far as [singlyBytes] allows.
func (n namesakes) readAmong(members []member) (read []member) {
	if members = slices.DeleteFunc(members, func(m member) bool { return !m.leaf }); len(members) == 0 || n.judgement.singly > singlyBytes {
		return nil
	} else if _, same := n.try(members); same {
		return nil
	}
	for i := 0; i < len(members) && n.judgement.singly <= singlyBytes; i++ {
		n.judgement.singly += len(n.data)
		if n.meets(members[i:i+1], members) {
			continue
		} else if other, same := n.try(members[i : i+1]); other != nil && !same {
			read = append(read, members[i])
		}
	}
	if _, same := n.try(nil); !same { // it is read differently each time, or the clock has moved
		return nil
	}
	return read
}

// without copies some members, but for others.
func without(members, others []member) []member {
	gone := make(map[spot]bool, len(others))
	for _, m := range others {
		gone[m.at] = true
	}
	return slices.DeleteFunc(slices.Clone(members), func(m member) bool { return gone[m.at] })
}

// sameOwner reports whether two parts of values are known to be equal.
func sameOwner(a, b reflect.Value) bool {
	return a.CanAddr() && b.CanAddr() && a.Type() == b.Type() && (&comparison{binary: true}).compare(exposed(a), exposed(b)) == nil
}

// changesIn counts the fields and elements in which two addressable values differ.
func changesIn(a, b reflect.Value, depth int) (changes int) {
	switch kind := a.Kind(); {
	case depth > 0 && kind == reflect.Struct && equalityOf(a.Type()) == nil:
		for i := range a.NumField() {
			changes += changesIn(exposed(a.Field(i)), exposed(b.Field(i)), depth-1)
		}
	case depth > 0 && (kind == reflect.Slice || kind == reflect.Array) && a.Len() == b.Len():
		for i := range a.Len() {
			changes += changesIn(a.Index(i), b.Index(i), depth-1)
		}
	case depth > 0 && kind == reflect.Pointer && !a.IsNil() && !b.IsNil() && a.Pointer() != b.Pointer():
		return changesIn(a.Elem(), b.Elem(), depth-1)
	case sameOwner(a, b):
	case a.CanInt() || a.CanUint() || a.CanFloat():
		return 1
	default:
		return 2 // or more
	}
	return changes
}
