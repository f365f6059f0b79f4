package schema

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
)

// variation is what a marshaler has been seen to write in different ways for one value, as one does that ranges over a
// map, encrypts, or reads the clock. Its output there proves no loss. That excuses the one member that
// varies, or the order of the one list, and nothing beside or within them.
type variation struct {
	write func() ([]byte, error)
	first []byte // that it wrote
	tries int

	// These go by [path.pattern], since what varies in one element of a list may do so in all.
	members, unordered map[spot]bool
}

// maxWrites is how often a marshaler is tried. A map of two keys keeps its order seven times in eight.
const maxWrites = 128

// learn has the value written until something else is seen to vary, and reports whether it was.
func (v *variation) learn() bool {
	if v.members == nil {
		v.members, v.unordered = map[spot]bool{}, map[spot]bool{}
	}
	for known := len(v.members) + len(v.unordered); v.tries < maxWrites; v.tries++ {
		data, err := v.write()
		if err != nil || bytes.Equal(v.first, data) {
			continue
		}
		first := tree(v.first)
		next := align(first, tree(data), 0, func(list spot) bool { v.unordered[list] = true; return true })
		var varying divergences
		varying.find(first, next, nil)
		for _, d := range varying {
			v.members[d.at.pattern()] = true
		}
		if len(v.members)+len(v.unordered) > known {
			v.tries = 0
			return true
		}
		v.tries += 1 + len(v.first)>>14 // this was dear
	}
	return false
}

func (v *variation) excuses(d divergence) bool {
	for i := 0; len(v.members) > 0 && i <= len(d.at); i++ {
		if v.members[d.at[:i].pattern()] {
			return true
		}
	}
	return false
}

// inOrderOf gives the unordered lists in a tree the order that they have in a model.
func (v *variation) inOrderOf(model, value any) any {
	if len(v.unordered) == 0 {
		return value
	}
	return align(model, value, 0, func(list spot) bool { return v.unordered[list] })
}

// align moves the elements of the lists in a value to the places that their likes have in a model. It asks before it moves any.
func align(model, value any, at spot, mayMove func(list spot) bool) any {
	switch value := value.(type) {
	case map[string]any:
		members, _ := model.(map[string]any)
		for name, member := range members {
			if own, ok := value[name]; ok {
				value[name] = align(member, own, at.member(name), mayMove)
			}
		}
	case []any:
		elements, _ := model.([]any)
		if len(elements) == len(value) && len(value) > 1 {
			if order := pairing(elements, value); !slices.IsSorted(order) && mayMove(at) {
				was := slices.Clone(value)
				for i, from := range order {
					value[i] = was[from]
				}
			}
		}
		for i := range min(len(elements), len(value)) {
			value[i] = align(elements[i], value[i], at.element(0), mayMove)
		}
	}
	return value
}

// pairing returns, for each element of a list, the index of its like in another that is as long. Two are alike if they
// agree in the leaves that both lists have equally often, which leaves out whatever has been lost, gained or changed.
func pairing(list, other []any) []int {
	surplus := map[spot]int{}
	for i := range list {
		eachLeaf(list[i], 0, func(leaf spot) { surplus[leaf]++ })
		eachLeaf(other[i], 0, func(leaf spot) { surplus[leaf]-- })
	}
	key := func(element any) (sum spot) {
		eachLeaf(element, 0, func(leaf spot) {
			if surplus[leaf] == 0 {
				sum += leaf
			}
		})
		return sum
	}
	free := map[spot][]int{}
	for i, element := range other {
		k := key(element)
		free[k] = append(free[k], i)
	}
	order, taken := make([]int, len(list)), make([]bool, len(list))
	for i, element := range list {
		if k := key(element); len(free[k]) > 0 {
			order[i], free[k] = free[k][0], free[k][1:]
			taken[order[i]] = true
		} else {
			order[i] = -1
		}
	}
	next := 0 // those without a like keep their order
	for i := range order {
		for ; order[i] < 0; next++ {
			if !taken[next] {
				order[i] = next
			}
		}
	}
	return order
}

// eachLeaf visits a hash of each number, text, flag and null in a tree, together with its pattern.
func eachLeaf(value any, at spot, visit func(spot)) {
	switch value := value.(type) {
	case map[string]any:
		for name, member := range value {
			eachLeaf(member, at.member(name), visit)
		}
	case []any:
		for _, element := range value {
			eachLeaf(element, at.element(0), visit)
		}
	case string:
		visit(at.element(1).member(value))
	case json.Number:
		visit(at.element(2).member(string(value)))
	default:
		visit(at.element(3).member(fmt.Sprint(value)))
	}
}
