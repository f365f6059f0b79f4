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
// It sorts a slice's rows only as it comes to them.
func (p *partRows) sorted() iter.Seq[[]sortKey] {
	return func(yield func([]sortKey) bool) {
		keys := p.bySlice()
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

// bySlice reads no row.
func (p *partRows) bySlice() []sortKey {
	keys, least := make([]sortKey, len(p.slices)), slices.Min(p.slices)
	next := make([]uint32, int(slices.Max(p.slices)-least)+2) // where each slice's next row goes
	for _, s := range p.slices {
		next[int(s-least)+1]++
	}
	for i := 1; i < len(next); i++ {
		next[i] += next[i-1]
	}
	for id, s := range p.slices {
		keys[next[s-least]] = sortKey(s)<<32 | sortKey(id)
		next[s-least]++
	}
	return keys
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

// bytesAt is four bytes of a key. One that ends counts as going on with zeros.
func bytesAt(key []byte, at int) uint32 {
	if len(key) >= at+4 {
		return binary.BigEndian.Uint32(key[at:])
	}
	var padded [4]byte
	copy(padded[:], key[min(at, len(key)):])
	return binary.BigEndian.Uint32(padded[:])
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
		for i, k := range group {
			group[i] = sortKey(bytesAt(p.key(k.id()), len(shared)))<<32 | sortKey(k.id())
		}
		slices.Sort(group)
		if ties(group) < len(group) {
			p.breakTies(group)
		} else { // one ends where the others have zeros
			slices.SortFunc(group, func(a, b sortKey) int { return bytes.Compare(p.key(a.id()), p.key(b.id())) })
		}
	}
}
