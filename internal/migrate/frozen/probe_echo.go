package frozen

import (
	"encoding/json"
	"maps"
	"reflect"
	"slices"
)

const (
	// manyAlike is how many members of one name are worth asking about together.
	manyAlike = 4
	// longSample bounds a value that is copied into every element.
	longSample = 64
)

// echo asks about many empty members at once, which the type has read and not written. It gives a value to all
// that have one name. Each that is then written, in an object that is otherwise the same, has been left out by omitempty.
// That is proof for each element by itself, for one decode. It says nothing of the others, which [probe.knows] asks about one by one.
func (p *probe) echo(found divergences) {
	type group struct {
		depth int
		name  string
	}
	var order []group
	groups := map[group]divergences{}
	for _, d := range found {
		if d.how == lacking && d.value != nil && empty(d.value) {
			g := group{len(d.at), d.at.name()}
			if groups[g] = append(groups[g], d); len(groups[g]) == manyAlike {
				order = append(order, g)
			}
		}
	}
	// The largest go first, in case the probes run out.
	slices.SortStableFunc(order, func(a, b group) int { return len(groups[b]) - len(groups[a]) })
	p.echoed = map[string]bool{}
	for _, g := range order {
		if p.bytes > probeBytes/2+8*p.size { // half is left for the others
			return
		}
		written := p.writtenWith(groups[g], filled(groups[g][0].value))
		if written == nil { // it may take only a few values, as an enum does
			if seen := sample(p.given, g.depth, g.name); seen != nil {
				written = p.writtenWith(groups[g], seen)
			}
		}
		for _, d := range groups[g] {
			object, _ := d.at[:len(d.at)-1].find(written).(map[string]any)
			if len(object) > fewMembers { // a map, which is dear to compare for each of its keys
				continue
			}
			name, found := g.name, object[g.name] != nil
			if !found && !p.stored {
				name, found = folded(object, name)
			}
			if found && !empty(object[name]) && onlyGained(d.written, object, name) {
				p.echoed[d.at.key()] = true
			}
		}
	}
}

// onlyGained reports whether an object is as it was, but for one more member.
func onlyGained(was any, is map[string]any, name string) bool {
	is = maps.Clone(is)
	delete(is, name)
	return reflect.DeepEqual(was, is)
}

// writtenWith returns what the type writes once some empty members have a value, or nil if it objects.
func (p *probe) writtenWith(members divergences, value any) any {
	set := func(d divergence, value any) { d.at[:len(d.at)-1].of(p.given).(map[string]any)[d.at.name()] = value }
	defer func() {
		_ = recover()
		for _, d := range members {
			set(d, d.value)
		}
	}()
	for _, d := range members {
		set(d, value)
	}
	if value, ok := p.try(); ok {
		if data, err := p.marshal(value); err == nil {
			return tree(data)
		}
	}
	return nil
}

// filled is a value of the same kind as an empty one, which most types take.
func filled(value any) any {
	switch value.(type) {
	case bool:
		return true
	case string:
		return "1000" // it is also a number, and base64
	case []any:
		return []any{nil}
	case map[string]any:
		return map[string]any{"1": nil}
	}
	return json.Number("1")
}

// sample returns a short text or a number that a member of some name and depth has in a tree, or nil.
func sample(value any, depth int, name string) any {
	inner, _ := value.([]any)
	if object, named := value.(map[string]any); named && depth == 1 {
		text, _ := object[name].(string)
		number, _ := object[name].(json.Number)
		if size := len(text) + len(number); size > 0 && size <= longSample && !empty(object[name]) {
			return object[name]
		}
	} else if named {
		for _, key := range slices.Sorted(maps.Keys(object)) {
			inner = append(inner, object[key])
		}
	}
	for i := 0; i < len(inner) && depth > 1; i++ {
		if seen := sample(inner[i], depth-1, name); seen != nil {
			return seen
		}
	}
	return nil
}
