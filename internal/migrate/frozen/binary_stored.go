package frozen

import (
	"encoding/binary"
	"reflect"
	"slices"
)

// storedField is one that a stamp lists, in all the elements of the lists and maps that it lies in.
type storedField struct {
	within   map[uint32]*storedField
	digested bool // it has one of the digests of binary_program.go
	filled   bool // that, or one within it, is of a value
}

// storedFields takes the second digests, and the other lists in which a writer has named fields.
func storedFields(digests []byte, lists ...[]byte) *storedField {
	root := newStoredField()
	root.note(digests, true)
	for _, list := range lists {
		root.note(list, false)
	}
	return root
}

// note adds the fields of a list of entries.
func (f *storedField) note(list []byte, digests bool) {
	chain := []*storedField{f}
	for entry := range slices.Chunk(list[:len(list)-len(list)%digestEntry], digestEntry) {
		depth, key, digest := int(entry[0]), binary.BigEndian.Uint32(entry[1:]), binary.BigEndian.Uint32(entry[5:])
		if depth >= len(chain) || key == vacancyKey {
			continue
		}
		outer := chain[depth]
		if outer.within[key] == nil {
			outer.within[key] = newStoredField()
		}
		chain = append(chain[:depth+1], outer.within[key])
		for _, in := range chain {
			in.digested, in.filled = in.digested || digests, in.filled || digests && digest%2 == 1
		}
	}
}

func newStoredField() *storedField { return &storedField{within: map[uint32]*storedField{}} }

// formerKeys finds the renamed fields that lie within a state's own, and hold structs. It returns the keys that they were
// stored under, by [mix] of the id of the column that they lie in and their own key. What lies within them is then held to its digests.
func (f *storedField) formerKeys(state reflect.Value, in sight) map[uint64]uint32 {
	former, parts := map[uint64]uint32{}, partsOf(state, in)
	for i, key := range keysOf(parts) {
		if stored := f.within[key]; stored != nil && stored.digested && len(stored.within) > 0 {
			c := (&digester{sight: in}).of(parts[i], key)
			stored.findRenamed(c, c.id, former)
		}
	}
	return former
}

// findRenamed takes a column, and the id that it has under the former keys. If its struct lacks just one
// field, a new one is taken for that if it alone has all the fields that were within it.
func (f *storedField) findRenamed(c *column, id uint64, former map[uint64]uint32) {
	var lacking, successors []uint32
	for key, stored := range f.within {
		if own := c.within[key]; own != nil {
			stored.findRenamed(own, mix(id, uint64(key)), former)
		} else if stored.digested {
			lacking = append(lacking, key)
		}
	}
	if len(lacking) != 1 {
		return
	}
	was := f.within[lacking[0]]
	for key, own := range c.within {
		if f.within[key] == nil && !own.ignored && !own.loose && was.liesWithin(own) {
			successors = append(successors, key)
		}
	}
	if len(successors) == 1 {
		former[mix(id, uint64(successors[0]))] = lacking[0]
		was.findRenamed(c.within[successors[0]], mix(id, uint64(lacking[0])), former)
	}
}

// liesWithin reports whether it is a struct of the program's, whose fields a column has too.
func (f *storedField) liesWithin(c *column) bool {
	for key := range f.within {
		if key == textKey || c.within[key] == nil {
			return false
		}
	}
	return len(f.within) > 0
}
