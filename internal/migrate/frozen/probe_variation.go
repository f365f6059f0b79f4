package frozen

import (
	"bytes"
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

// learn has the value written, up to some number of tries, until something else is seen to vary. It reports whether it was.
func (v *variation) learn(tries int) bool {
	if v.members == nil {
		v.members, v.unordered = map[spot]bool{}, map[spot]bool{}
	}
	for known := len(v.members) + len(v.unordered); v.tries < tries; v.tries++ {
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
