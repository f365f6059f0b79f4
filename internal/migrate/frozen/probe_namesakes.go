package frozen

import (
	"bytes"
	"cmp"
	"math/bits"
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
	group   []member
	textFor func(member) []byte
}

// try is [namesakes.prove], unless one of the members [namesakes.meets] another.
func (n namesakes) try(members []member) (other any, same bool) {
	if n.meets(members) {
		return nil, false
	}
	return n.prove(members)
}

// prove reads the JSON with some members changed. That costs no other member its own try.
func (n namesakes) prove(members []member) (other any, same bool) {
	defer func(bytes int) { n.judgement.bytes = bytes }(n.judgement.bytes)
	other = n.judgement.read(n.coding, replaced(n.data, members, n.textFor))
	return other, n.alike(n.value, other)
}

// alike is [coding.identical] for what tries have read, which may be nil.
func (c coding) alike(a, b any) bool {
	defer func() { _ = recover() }() // a method Equal has stumbled, so the value is another
	return a != nil && b != nil && c.identical(a, b)
}

// followers returns those of some members that hold nothing of the value, though they are written differently by
// the other value that was read with all the group changed. Its proofs are made even if one meets another, as some do in most long lists:
// without them a sound actor would stop, or a stored member pass for derived.
func (n namesakes) followers(members []member, other any) []member {
	owners := map[spot]reflect.Value{}
	for _, m := range list(n.data, holder{v: reflect.ValueOf(other).Elem(), shared: n.shared}).members {
		owners[m.at] = m.owner
	}
	guess := slices.DeleteFunc(slices.Clone(members), func(m member) bool { return !n.sameOwner(m.owner, owners[m.at]) })
	if len(guess) > 0 {
		if _, same := n.prove(guess); same {
			return guess
		}
	}
	// What they follow may be kept beside the list, so that its element is unchanged too. In a list that
	// cannot be found, one number of the value has then changed, and no more.
	changes := n.changesIn(reflect.ValueOf(n.value).Elem(), reflect.ValueOf(other).Elem(), maxDisturbDepth)
	if changes == 1 && len(members) > 1 && members[0].isNumber(n.data) {
		guess = members
	}
	if len(guess) == 0 {
		return nil
	}
	read := n.turningPoints(guess, other, changes <= 2)
	if guess = without(guess, read); len(guess) == 0 {
		return nil
	}
	if _, same := n.prove(guess); same {
		return guess
	}
	return nil
}

// turningPoints goes from the value to the other, by changing more and more of the group, and returns the members at which what is read may change.
// The largest go first, so that none meets the next. It searches by halves, and only those that have one of the suspects.
func (n namesakes) turningPoints(suspects []member, other any, few bool) (read []member) {
	order := slices.Clone(n.group)
	slices.SortStableFunc(order, func(a, b member) int {
		x, y := n.data[a.named:a.end], n.data[b.named:b.end]
		wholeX, _, _ := bytes.Cut(x, []byte("."))
		wholeY, _, _ := bytes.Cut(y, []byte("."))
		return cmp.Or(len(wholeY)-len(wholeX), bytes.Compare(y, x))
	})
	spare := 0 // tries besides those that [singlyBytes] allows, which are enough to find one or two in a long list
	if few {
		spare = min(2*bits.Len(uint(len(order))), (probeBytes-n.judgement.halving)/len(n.data))
	}
	var search func(from, to int, before, after any)
	search = func(from, to int, before, after any) {
		if n.alike(before, after) {
			return
		} else if to-from == 1 || spare <= 0 && n.judgement.singly > singlyBytes || len(without(order[from:to], suspects)) == to-from {
			read = append(read, order[from:to]...)
			return
		}
		if spare--; spare < 0 {
			n.judgement.singly += len(n.data)
		} else {
			n.judgement.halving += len(n.data)
		}
		middle := (from + to) / 2
		between, _ := n.try(without(n.group, order[middle:]))
		search(from, middle, before, between)
		search(middle, to, between, after)
	}
	search(0, len(order), n.value, other)
	return read
}

// meets reports whether one of some members would be changed to the number or the date that another of the group has. Their difference may be the step of a loop.
func (n namesakes) meets(changed []member) bool {
	texts := map[string]bool{}
	for _, m := range without(n.group, changed) {
		if m.isNumber(n.data) || n.data[m.named+1] == '"' && isDigit(n.data[m.named+2]) {
			texts[withoutLastZeros(n.data[m.start:m.end])] = true
		}
	}
	return len(texts) > 0 && slices.ContainsFunc(changed, func(m member) bool { return texts[withoutLastZeros(n.textFor(m))] })
}

// withoutLastZeros spells 1.0, which a carry makes of 0.9, as 1.
func withoutLastZeros(member []byte) string {
	member = bytes.TrimSuffix(member, []byte(`"`))
	if bytes.HasSuffix(bytes.TrimRight(member, "0123456789"), []byte(".")) {
		member = bytes.TrimSuffix(bytes.TrimRight(member, "0"), []byte("."))
	}
	return string(member)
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
		if other, same := n.try(members[i : i+1]); other != nil && !same {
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
func (c coding) sameOwner(a, b reflect.Value) bool {
	return a.CanAddr() && b.CanAddr() && a.Type() == b.Type() && (&comparison{binary: true, shared: c.shared}).compare(exposed(a), exposed(b)) == nil
}

// changesIn counts the fields and elements in which two addressable values differ.
func (c coding) changesIn(a, b reflect.Value, depth int) (changes int) {
	switch kind := a.Kind(); {
	case depth > 0 && kind == reflect.Struct && equalityOf(a.Type()) == nil:
		for i := range a.NumField() {
			changes += c.changesIn(exposed(a.Field(i)), exposed(b.Field(i)), depth-1)
		}
	case depth > 0 && (kind == reflect.Slice || kind == reflect.Array) && a.Len() == b.Len():
		for i := range a.Len() {
			changes += c.changesIn(a.Index(i), b.Index(i), depth-1)
		}
	case depth > 0 && kind == reflect.Pointer && !a.IsNil() && !b.IsNil() && a.Pointer() != b.Pointer():
		return c.changesIn(a.Elem(), b.Elem(), depth-1)
	case c.sameOwner(a, b):
	case a.CanInt() || a.CanUint() || a.CanFloat():
		return 1
	default:
		return 2 // or more
	}
	return changes
}
