package frozen

import (
	"bytes"
	"cmp"
	"encoding/json"
	"reflect"
	"slices"
	"strings"
	"sync"
)

// A reader that writes a member differently cannot always tell whether that is derived, or a name of an enum that
// it has taken for its default. The writer can: it takes the member away, and sees whether it still reads its value.
// It says so with white space between the member's name and the colon, which any other reader passes over.
// A member without a mark is one of which nothing is known.
const (
	keptMark    = "\t"   // it holds a part of the value
	derivedMark = "\t\t" // the value is whole without it, and has no field that might hold it
)

const (
	// These bound the work on one value that decodes itself. [judgement.limit] bounds that on all in a save.
	maxJudged      = 1 << 20
	judgementBytes = 4 << 20
	judgementTries = 64
	// singlyBytes bounds [judgement.singly].
	singlyBytes = 1 << 20
)

// judgement finds the marks of the members of some JSON that is about to be stored.
type judgement struct {
	marks map[int]string // by the offset at which each goes
	bytes int            // that unmarshalers have been given so far
	limit int            // beyond which no member is tried, so that a large state is still saved within its turn
	// singly counts the bytes given to try [namesakes] one at a time. It has a bound of its own, so that it costs no other member its try.
	singly int
	// halving counts those that [namesakes.turningPoints] has used besides. [probeBytes] bounds it.
	halving int
}

func (f *fitting) judge(n *node) error {
	data, err := f.dec.ReadValue()
	if err == nil && n.typ != rawType && data.Kind() != '"' && len(data) <= maxJudged && bytes.IndexByte(data, '{') >= 0 {
		f.judgement.add(coding{n.typ, json.Unmarshal, json.Marshal, f.shared}, data, int(f.dec.InputOffset())-len(data))
	}
	return err
}

// add marks the members of one value, which lies at an offset. Each that the Go value has a field for is kept, and so is each that is [judgement.declared].
// The others are taken away or [altered], in all the elements of a list at once. As those may be of different kinds, each is judged by what is then written for it.
func (j *judgement) add(c coding, data []byte, offset int) {
	defer func() { _ = recover() }() // a method Equal has stumbled on a value that lacks a member
	mark := func(m member, mark string) {
		if j.marks == nil {
			j.marks = map[int]string{}
		}
		j.marks[offset+m.named] = mark
	}
	value := j.read(c, data)
	if value == nil {
		return
	}
	all := list(data, holder{v: reflect.ValueOf(value).Elem(), shared: c.shared})
	var (
		groups [][]member
		index  = map[spot]int{}
	)
	for _, m := range all.members {
		held := m.held && !m.guessed
		if i, seen := index[m.like]; held && m.leaf {
			mark(m, keptMark)
		} else if !held && seen {
			groups[i] = append(groups[i], m)
		} else if !held && (m.leaf || m.surplus) {
			index[m.like], groups = len(groups), append(groups, []member{m})
		}
	}
	// Texts go first, in case the tries run out, since most enums are written as those.
	slices.SortStableFunc(groups, func(a, b []member) int { return cmp.Compare(data[a[0].named+1], data[b[0].named+1]) })

	held := sync.OnceValue(func() holdings { return holdingsOf(reflect.ValueOf(value).Elem(), c.shared) })
	var missed []member
	// sift takes those of some members for missed that hold a part of the value, and returns the rest. With all of them changed, another value was read.
	sift := func(group []member, other any, textFor func(member) []byte) []member {
		written, elements := writtenBy(c, other)
		var kept []member
		if written != nil && (len(group) == 1 || elements == all.elements) { // or they may have changed places
			kept = slices.DeleteFunc(slices.Clone(group), func(m member) bool { return !m.leaf || m.in(written, data) })
		}
		if len(group) > 1 {
			n := namesakes{j, c, data, value, group, textFor}
			kept = without(kept, n.followers(kept, other))
			kept = append(kept, n.readAmong(without(group, kept))...)
		}
		if missed = append(missed, kept...); written == nil || len(group) > 1 && elements != all.elements {
			return nil
		}
		return without(group, kept)
	}
	for _, group := range groups[:min(len(groups), judgementTries, judgementBytes/len(data))] {
		if j.bytes > j.limit {
			break
		}
		if mayBeStep(data, group, all.members, held) && j.declared(c, data, group) {
			for _, m := range group {
				mark(m, keptMark)
			}
			continue
		}
		carry := len(group) > 1
		altered := func(m member) []byte { return m.altered(data, carry) }
		other := j.read(c, replaced(data, group, altered))
		if carry && slices.ContainsFunc(group, func(m member) bool { return !bytes.Equal(m.altered(data, false), altered(m)) }) && (other == nil || c.alike(value, other)) {
			carry = false        // that may have taken one out of its range, or made each of a sorted list the next, and the last the default
			j.bytes -= len(data) // it costs no other member its try
			other = j.read(c, replaced(data, group, altered))
		}
		switch {
		case other == nil && len(group) == 1:
			mark(group[0], keptMark)
			continue
		case other == nil: // it wants some of them, and would object as a reader too, but may take the others for its default
			missed = append(missed, namesakes{j, c, data, value, group, altered}.readAmong(slices.DeleteFunc(slices.Clone(group), func(m member) bool { return !m.isName(data) }))...)
			continue
		case !c.identical(value, other):
			group = sift(group, other, altered)
		default:
			group = slices.DeleteFunc(group, func(m member) bool {
				if m.surplus {
					mark(m, derivedMark)
				}
				return m.surplus
			})
		}
		// Those that are left may be derived, or may have the unmarshaler's default. If that is not zero, it heeds what zero writes.
		// Zero is no safer here than in [member.altered], so it is tried only for names.
		group = slices.DeleteFunc(group, func(m member) bool { return !m.isName(data) })
		if len(group) == 0 {
			continue
		}
		zero := group[0].ofZero(data)
		group = slices.DeleteFunc(group, func(m member) bool { return zero == nil || bytes.Equal(zero, data[m.start:m.end]) })
		if len(group) > 0 {
			zeroed := func(member) []byte { return zero }
			if other := j.read(c, replaced(data, group, zeroed)); other != nil && !c.identical(value, other) {
				sift(group, other, zeroed)
			}
		}
	}
	if len(missed) > 0 { // the clock may have moved meanwhile, and changed one that is derived
		written, _ := writtenBy(c, j.read(c, data))
		for _, m := range missed {
			if m.in(written, data) {
				mark(m, keptMark)
			}
		}
	}
}

// read returns nil if the type objects.
func (j *judgement) read(c coding, data []byte) any {
	defer func() { _ = recover() }()
	j.bytes += len(data)
	if value, err := c.read(data); err == nil {
		return value
	}
	return nil
}

// writtenBy returns the text of each member that a value writes, by its path, or nil if it objects.
func writtenBy(c coding, value any) (texts map[spot][]byte, elements int) {
	defer func() { _ = recover() }()
	data, err := c.marshal(value)
	if err != nil {
		return nil, 0
	}
	all := list(data, holder{})
	texts = make(map[spot][]byte, len(all.members))
	for _, m := range all.members {
		texts[m.at] = data[m.start:m.end]
	}
	return texts, all.elements
}

// in reports whether a member of some JSON is among others that have been written.
func (m member) in(written map[spot][]byte, data []byte) bool {
	return bytes.Equal(written[m.at], data[m.start:m.end])
}

// ofZero returns the text that the zero value of a member's owner writes for it, or nil.
func (m member) ofZero(data []byte) []byte {
	if !m.owner.IsValid() {
		return nil
	}
	written, _ := writtenBy(coding{marshal: json.Marshal}, reflect.New(pointee(m.owner.Type())).Interface())
	return written[spot(0).member(unquote(data[m.start:m.named]))]
}

// altered returns a member with its last digit changed, or nil if it is to be taken away instead. A number
// that is taken away is read as zero, and a loop that steps by that, such as a schedule's, would never end.
// Among namesakes a 9 is carried, so that numbers and dates keep their order, and none becomes equal to the next.
func (m member) altered(data []byte, carry bool) []byte {
	i := m.lastDigit(data)
	if i < 0 || m.surplus {
		return nil
	}
	text := bytes.Clone(data[m.start:m.end])
	for i -= m.start; carry && text[i] == '9'; i-- {
		if text[i] = '0'; text[i-1] == '.' && isDigit(text[i-2]) {
			i--
		} else if !isDigit(text[i-1]) {
			return slices.Insert(text, i, '1')
		}
	}
	text[i] = "1234567898"[text[i]-'0']
	return text
}

func isDigit(c byte) bool { return '0' <= c && c <= '9' }

// lastDigit returns the offset of that in the member's value, or -1.
func (m member) lastDigit(data []byte) int {
	if i := bytes.LastIndexAny(data[m.named:m.end], "0123456789"); i >= 0 {
		return m.named + i
	}
	return -1
}

// replaced copies compact JSON with a text in the place of each of some members, or without
// those for which that is nil. They are in order, and none lies in another.
func replaced(data []byte, members []member, textFor func(member) []byte) []byte {
	rest, from := make([]byte, 0, len(data)), 0
	for _, m := range members {
		text := textFor(m)
		if rest, from = append(rest, data[from:m.start]...), m.end; text != nil {
			rest = append(rest, text...)
		} else if data[from] == ',' {
			from++
		} else {
			rest = bytes.TrimSuffix(rest, []byte(","))
		}
	}
	return append(rest, data[from:]...)
}

// evidence is what the writer of some JSON has said of its members.
type evidence struct {
	kept    map[spot]bool // it is kept, or has one within it that is
	derived map[spot]bool
}

func evidenceIn(marked []byte) (e evidence) {
	if !bytes.Contains(marked, []byte("\t:")) {
		return e
	}
	e = evidence{map[spot]bool{}, map[spot]bool{}}
	lastKept := -1
	for _, m := range list(marked, holder{}).members {
		mark, _, _ := strings.Cut(string(marked[m.named:min(m.end, m.named+len(derivedMark)+1)]), ":")
		if mark == keptMark {
			lastKept = max(lastKept, m.start)
		}
		if lastKept >= m.start {
			e.kept[m.at] = true
		} else if mark == derivedMark {
			e.derived[m.at] = true
		}
	}
	return e
}
