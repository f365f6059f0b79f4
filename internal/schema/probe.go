package schema

import (
	"encoding/json"
	"fmt"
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
	given any // the JSON, as a tree
	size  int // of its text

	baseline any            // what the type makes of it unchanged
	blind    bool           // it makes something else each time, so only its errors tell
	known    map[string]int // how many members it has been seen to read, by pattern
	bytes    int            // that it has been given so far
}

// A client chooses its body, and so how many members there are to try.
const (
	probeBytes = 16 << 20
	// probesEach is how many elements of an array must read a member, for the rest to be taken to.
	probesEach = 8
)

func (p *probe) spent() bool { return p.bytes > probeBytes+16*p.size }

// knows reports whether the type has been seen to read a member.
func (p *probe) knows(member path) bool {
	pattern := member.pattern()
	if p.known[pattern] >= probesEach {
		return true
	} else if p.spent() || !p.notices([]path{member}) {
		return false
	} else if p.known == nil {
		p.known = map[string]int{}
	}
	p.known[pattern]++
	return true
}

// withoutDerived leaves out what lies in members that the type writes for its readers, and
// neither has a field for nor reads. They may come from the clock, and hold nothing of the value.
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
			if _, named := member[depth-1].(string); named && !keys[member.key()] && member.in(p.typ) == nil {
				members, keys[member.key()] = append(members, member), true
			}
		}
		if !deeper {
			return lost
		} else if len(members) > 0 && !p.notices(members) && !p.blind {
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
		p.baseline, p.blind = first, first == nil || second == nil || !identical(first, second)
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
	for _, other := range []any{true, "x", 1, absent{}} {
		for i, m := range members {
			if objects[i][m.name()] = other; other == (absent{}) {
				delete(objects[i], m.name())
			}
		}
		if value, ok := p.try(); !ok || !p.blind && !identical(p.baseline, value) {
			return true
		}
	}
	return false
}

// try has the type read the tree as it now is. A panic is an objection like any other.
func (p *probe) try() (value any, ok bool) {
	defer func() { _ = recover() }()
	data, _ := json.Marshal(p.given) // it came from JSON
	p.bytes += len(data)
	value, err := p.read(data)
	return value, err == nil
}

// identical compares what two pointers point to, in the fields that are not saved too.
func identical(a, b any) bool {
	return (&comparison{binary: true}).compare(reflect.ValueOf(a).Elem(), reflect.ValueOf(b).Elem()) == nil
}

// path leads into JSON, by the names of members and the indexes of elements.
type path []any

// name is that of the member at which the path ends.
func (p path) name() string { return p[len(p)-1].(string) }

func (p path) key() string { return fmt.Sprintf("%#v", []any(p)) }

// pattern is the same for all paths that differ only in their indexes.
func (p path) pattern() string {
	return slices.DeleteFunc(slices.Clone(p), isIndex).key()
}

func isIndex(step any) bool { _, index := step.(int); return index }

// outsideArrays is the path as far as the first array.
func (p path) outsideArrays() path {
	if i := slices.IndexFunc(p, isIndex); i >= 0 {
		return p[:i]
	}
	return p
}

// under reports whether the path leads to, or through, one whose key is given.
func (p path) under(keys map[string]bool) bool {
	for i := range len(p) + 1 {
		if keys[p[:i].key()] {
			return true
		}
	}
	return false
}

// of follows the path in a tree that has it.
func (p path) of(value any) any {
	for _, step := range p {
		if index, ok := step.(int); ok {
			value = value.([]any)[index]
		} else {
			value = value.(map[string]any)[step.(string)]
		}
	}
	return value
}

// in follows the path through a Go type as if that had no marshalers, which is a good
// guess at what most of them do. It returns nil if the path leads to no part of it.
func (p path) in(t reflect.Type) reflect.Type {
	for _, step := range p {
		name, named := step.(string)
		switch t = pointee(t); {
		case t == droppedType:
		case t.Kind() == reflect.Struct && named:
			fields := reflect.VisibleFields(t)
			i := slices.IndexFunc(fields, func(f reflect.StructField) bool {
				tag, _, _ := strings.Cut(f.Tag.Get("json"), ",")
				return tag == name || tag == "" && strings.EqualFold(f.Name, name)
			})
			if i < 0 {
				return nil
			}
			t = fields[i].Type
		case t.Kind() == reflect.Map && named, (t.Kind() == reflect.Slice || t.Kind() == reflect.Array) && !named:
			t = t.Elem()
		default:
			return nil
		}
	}
	return t
}

// dropped reports whether the path leads to a field of t that is [Dropped].
func (p path) dropped(t reflect.Type) bool { return p.in(t) == droppedType }
