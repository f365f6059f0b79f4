package memtable

import (
	"bytes"
	"encoding/binary"
	"iter"
	"slices"
)

// A sortKey is four bytes of a row's key, above its [rowID]. To compare two is no cache miss, as it is to compare keys.
type sortKey uint64

func (k sortKey) id() rowID { return rowID(k) }

// sortedTogether is about how many rows are put in order before any is yielded. They stay in the processor's cache.
const sortedTogether = 64

// sorted yields the rows of a frozen window's part in order, a few at a time. It needs no lock.
// It begins with the bytes after the kind, which have the slice, and sorts a slice's rows only as it comes to them.
func (p *partRows) sorted() iter.Seq[[]sortKey] {
	return func(yield func([]sortKey) bool) {
		keys := make([]sortKey, len(p.latest))
		for id := range keys {
			keys[id] = sortKey(id)
		}
		p.sortByBytesAt(keys, 1)
		for len(keys) > 0 {
			end := min(sortedTogether, len(keys))
			end += ties(keys[end-1:]) - 1
			p.warm(keys[:end])
			p.breakTies(keys[:end])
			if !yield(keys[:end]) {
				return
			}
			keys = keys[end:]
		}
	}
}

// warm has the rows' cache misses overlap.
//
//go:noinline
func (p *partRows) warm(keys []sortKey) (sum uint32) {
	for _, k := range keys {
		sum += p.version(k.id()).warm()
	}
	return sum
}

// sortByBytesAt is for rows whose keys agree up to there. A key that ends counts as going on with zeros.
func (p *partRows) sortByBytesAt(keys []sortKey, at int) {
	for i, k := range keys {
		key := p.key(k.id())
		if len(key) < at+4 {
			var padded [4]byte
			copy(padded[:], key[min(at, len(key)):])
			keys[i] = sortKey(binary.BigEndian.Uint32(padded[:]))<<32 | sortKey(k.id())
		} else {
			keys[i] = sortKey(binary.BigEndian.Uint32(key[at:]))<<32 | sortKey(k.id())
		}
	}
	slices.Sort(keys)
}

// ties is how many keys from the first on have its bytes.
func ties(keys []sortKey) int {
	n := 1
	for n < len(keys) && keys[n]>>32 == keys[0]>>32 {
		n++
	}
	return n
}

// breakTies sorts each group of equal sort keys by the bytes at which its rows' keys first differ.
func (p *partRows) breakTies(keys []sortKey) {
	for len(keys) > 0 {
		group := keys[:ties(keys)]
		if keys = keys[len(group):]; len(group) == 1 {
			continue
		}
		shared := p.key(group[0].id())
		for _, k := range group[1:] {
			shared = shared[:commonPrefix(shared, p.key(k.id()))]
		}
		p.sortByBytesAt(group, len(shared))
		if ties(group) < len(group) {
			p.breakTies(group)
		} else { // one ends where the others have zeros
			slices.SortFunc(group, func(a, b sortKey) int { return bytes.Compare(p.key(a.id()), p.key(b.id())) })
		}
	}
}
