package frozen

import (
	"encoding/json"
	"reflect"
	"slices"
	"strings"
)

// probe finds out whether a type that decodes itself reads a member of some JSON. It takes
// the member away, and gives it values of other kinds. If the type neither objects nor comes
// out differently, it does not read it.
//
// A probe is made only where JSON was not written again as it was read.
type probe struct {
	coding
	given  any  // the JSON, as a tree
	size   int  // of its text
	stored bool // it is not a client's
	evidence
	stamp    *witness // nil for a client's body
	verdicts *verdicts

	baseline  any             // what the type makes of it unchanged
	blind     bool            // it makes something else each time, so only its errors tell
	echoed    map[string]bool // the members that [probe.echo] has seen it read
	unchecked map[spot]bool   // the empty members that it may read, for all that is known, since the probes ran out
	bytes     int             // that it has been given so far
}

const (
	// probeBytes bounds the work, since a client chooses its body, and so how many members there are to try.
	probeBytes = 16 << 20
	// fewMembers is as many as a struct is likely to have. A larger object is taken for a map.
	fewMembers = 128
	// longText is too long to name a kind. It is a multiple of 4, so that base64 can be cut there.
	longText = 256
)

func (p *probe) spent() bool { return p.bytes > probeBytes+16*p.size }

// knows reports whether the type has been seen to read a member. The elements of a list
// may be of different kinds, and anything in them may say which. So none stands for another.
func (p *probe) knows(member path) bool {
	if p.echoed[member.key()] {
		return true
	} else if p.spent() {
		return false
	}
	small, at := p.narrowed(member)
	known := small.reads() && small.notices([]path{at})
	if p.stored { // it cannot be sent again in another form, so it is worth more work
		small.bytes /= 16
	}
	p.bytes += small.bytes
	return known || p.notices([]path{member})
}

// narrowed returns a probe of less JSON, and the place of a member in that. Long
// lists and maps are cut down, so that to ask about each of their elements takes linear time.
func (p *probe) narrowed(member path) (*probe, path) {
	at := slices.Clone(member)
	return &probe{coding: p.coding, given: narrow(p.given, at)}, at
}

// narrow copies a tree, with the first element of each array, the start of each text, and whatever is on the path.
// It corrects the path's indexes.
func narrow(value any, at path) any {
	switch value := value.(type) {
	case []any:
		kept := []any{}
		if len(value) > 0 && (len(at) == 0 || at[0] != 0) {
			kept = append(kept, narrow(value[0], nil))
		}
		if len(at) > 0 {
			kept = append(kept, narrow(value[at[0].(int)], at[1:]))
			at[0] = len(kept) - 1
		}
		return kept
	case map[string]any:
		kept := map[string]any{}
		if len(value) <= fewMembers {
			for name, member := range value {
				if len(at) == 0 || name != at[0] {
					kept[name] = narrow(member, nil)
				}
			}
		}
		if len(at) > 0 {
			kept[at[0].(string)] = narrow(value[at[0].(string)], at[1:])
		}
		return kept
	case string:
		if len(value) > longText {
			return strings.ToValidUTF8(value[:longText], "")
		}
	}
	return value
}

func (p *probe) reads() bool { _, ok := p.try(); return ok }

func (p *probe) text() []byte {
	data, _ := json.Marshal(p.given) // it came from JSON
	p.bytes += len(data)
	return data
}

// withoutDerived leaves out what lies in members that the type writes for its readers, and
// neither has a field for nor reads. They may come from the clock, and hold nothing of the value.
// One that its writer kept is never among them, whatever this release makes of it.
func (p *probe) withoutDerived(lost divergences) divergences {
	for depth := 1; ; depth++ {
		var members []path
		keys, deeper := map[string]bool{}, false
		for _, d := range lost {
			if len(d.at) < depth || len(d.at) == depth && d.how == lacking { // not written, so not derived
				continue
			}
			deeper = true
			member := d.at[:depth]
			if _, named := member[depth-1].(string); named && !keys[member.key()] && member.in(p.typ) == nil && !p.kept[member.spot()] && !p.stamp.writerKept(member) {
				members, keys[member.key()] = append(members, member), true
			}
		}
		if !deeper {
			return lost
		} else if len(members) > 0 && p.areDerived(members) {
			lost = slices.DeleteFunc(lost, func(d divergence) bool { return d.at.under(keys) })
		}
	}
}

// absent stands for a member that is taken away.
type absent struct{}

// notices reports whether any of the members, of which none lies in another, matters to the type.
func (p *probe) notices(members []path) bool {
	if p.baseline == nil {
		first, _ := p.try()
		second, _ := p.try()
		p.baseline, p.blind = first, first == nil || second == nil || !p.identical(first, second)
	}
	objects, values := make([]map[string]any, len(members)), make([]any, len(members))
	for i, m := range members {
		objects[i] = m[:len(m)-1].of(p.given).(map[string]any)
		values[i] = objects[i][m.name()]
	}
	defer func() {
		for i, m := range members {
			objects[i][m.name()] = values[i]
		}
	}()
	for _, other := range []any{true, "x", 1, []any{"x", 1}, map[string]any{"x": "x", "y": 1}, absent{}} {
		for i, m := range members {
			if objects[i][m.name()] = other; other == (absent{}) {
				delete(objects[i], m.name())
			}
		}
		if value, ok := p.try(); !ok || !p.blind && !p.identical(p.baseline, value) {
			return true
		}
	}
	return false
}

// try has the type read the tree as it now is. A panic is an objection like any other.
func (p *probe) try() (value any, ok bool) {
	defer func() { _ = recover() }()
	value, err := p.read(p.text())
	return value, err == nil
}

// identical compares what two pointers point to, in the fields that are not saved too.
func (c coding) identical(a, b any) bool {
	return (&comparison{binary: true, shared: c.shared}).compare(reflect.ValueOf(a).Elem(), reflect.ValueOf(b).Elem()) == nil
}
