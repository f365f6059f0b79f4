package frozen

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
)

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

// pairing returns, for each element of a list, the index of its like in another that is as long.
//
// Two are alike if they agree in each series that has the same values in both lists. That leaves out whatever has
// been lost, gained or changed. But a member from the clock may keep its values and move them to other elements.
// Then the series are taken one by one, those with the most values first, as long as every element still has a like.
func pairing(list, other []any) []int {
	stable := stableSeries(list, other)
	none := keys{make([]spot, len(list)), make([]spot, len(list))}
	if order := none.with(stable...).pairs(); order != nil {
		return order
	}
	chosen := none
	for _, s := range stable[:min(len(stable), fewMembers)] {
		if more := chosen.with(s); more.pairs() != nil {
			chosen = more
		}
	}
	return chosen.pairs()
}

// series is the leaves of one pattern, in the elements of two lists.
type series struct {
	leaves   [2][]leaf
	distinct int // values
	text     bool
}

type leaf struct {
	element int
	value   spot
}

// stableSeries returns those that have the same values in both lists, the likeliest ids first.
func stableSeries(list, other []any) (stable []*series) {
	all := map[spot]*series{}
	for side, elements := range [2][]any{list, other} {
		for i, element := range elements {
			eachLeaf(element, 0, func(pattern, value spot, text bool) {
				s := cmp.Or(all[pattern], &series{text: text})
				all[pattern], s.leaves[side] = s, append(s.leaves[side], leaf{i, value})
			})
		}
	}
	for _, s := range all {
		var sums [2]spot
		values := map[spot]bool{}
		for side, leaves := range s.leaves {
			for _, l := range leaves {
				sums[side], values[l.value] = sums[side]+l.value, true
			}
		}
		if s.distinct = len(values); sums[0] == sums[1] {
			stable = append(stable, s)
		}
	}
	slices.SortFunc(stable, func(a, b *series) int {
		return cmp.Or(b.distinct-a.distinct, cmp.Compare(bitIf(b.text, 1), bitIf(a.text, 1)))
	})
	return stable
}

// keys has a hash of some leaves for each element of two lists.
type keys [2][]spot

func (k keys) with(more ...*series) keys {
	for side := range k {
		k[side] = slices.Clone(k[side])
		for _, s := range more {
			for _, l := range s.leaves[side] {
				k[side][l.element] += l.value
			}
		}
	}
	return k
}

// pairs is a [pairing] of equal keys, or nil if there is none.
func (k keys) pairs() []int {
	free := map[spot][]int{}
	for i, key := range k[1] {
		free[key] = append(free[key], i)
	}
	order := make([]int, len(k[0]))
	for i, key := range k[0] {
		if len(free[key]) == 0 {
			return nil
		}
		order[i], free[key] = free[key][0], free[key][1:]
	}
	return order
}

// eachLeaf visits each number, text, flag and null in a tree, with its pattern and a hash of both.
func eachLeaf(value any, at spot, visit func(pattern, value spot, text bool)) {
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
		visit(at, at.element(1).member(value), true)
	case json.Number:
		visit(at, at.element(2).member(string(value)), false)
	default:
		visit(at, at.element(3).member(fmt.Sprint(value)), false)
	}
}
