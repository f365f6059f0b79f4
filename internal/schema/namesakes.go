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
	guesses := [][]member{slices.DeleteFunc(slices.Clone(members), func(m member) bool { return !sameOwner(m.owner, owners[m.at]) })}
	// A running total follows from its first or its last. Then one number of the value has changed, and no more.
	if len(members) > 1 && members[0].isNumber(n.data) && changesIn(reflect.ValueOf(n.value).Elem(), reflect.ValueOf(other).Elem(), maxDisturbDepth) == 1 {
		last := len(members) - 1
		if !n.meets(members[1:], members[:1]) {
			guesses = append(guesses, members[1:])
		}
		if !n.meets(members[:last], members[last:]) {
			guesses = append(guesses, members[:last])
		}
	}
	for _, guess := range guesses {
		if len(guess) > 0 {
			if _, same := n.try(guess); same {
				return guess
			}
		}
	}
	return nil
}

// meets reports whether one of some members would be changed to the number that another has. Their difference may be the step of a loop.
func (n namesakes) meets(changed, others []member) bool {
	texts := map[string]bool{}
	for _, m := range others {
		texts[string(n.data[m.start:m.end])] = m.isNumber(n.data)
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
