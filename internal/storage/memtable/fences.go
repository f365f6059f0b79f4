package memtable

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// A fence leads to the leaf of the keys from its own on. That of a part's first leaf has no key.
type fence struct {
	prefix    uint64
	key, leaf ref
}

// prefixOf is the bytes after the kind. Within a part it sorts as keys do, but for ties.
func prefixOf(key []byte) uint64 {
	if len(key) > 8 {
		return binary.BigEndian.Uint64(key[1:])
	}
	var padded [9]byte
	copy(padded[:], key)
	return binary.BigEndian.Uint64(padded[1:])
}

// A root is the upper level of a part.
type root struct {
	fences []fence
	// Each step of a search is a cache miss. So a large root counts the keys that it has before each bucket.
	before *[buckets + 1]uint32
}

const buckets, largeRoot = 256, 16

// bucketOf never falls as a part's keys rise. For a key that has a slice, it is the low byte of that.
func bucketOf(kind byte, prefix uint64) int {
	if kind < slicedKind {
		return int(prefix >> 56)
	}
	return int(min(prefix>>48, partsPerKind*buckets-1) % buckets)
}

func (r *root) insert(kind byte, at int, f fence) {
	r.fences = slices.Insert(r.fences, at, f)
	uncounted := r.fences[at : at+1]
	if len(r.fences) < largeRoot {
		return
	} else if r.before == nil {
		r.before, uncounted = new([buckets + 1]uint32), r.fences[1:]
	}
	for _, f := range uncounted {
		for b := bucketOf(kind, f.prefix) + 1; b <= buckets; b++ {
			r.before[b]++
		}
	}
}

// A descent is a binary search for the last fence that is not after a key. That is one from low up to end.
type descent struct {
	fences   []fence
	prefix   uint64
	low, end int
}

func (s *stripe) descend(kind byte, key []byte) descent {
	if s.ordinal[kind] == 0 {
		return descent{}
	}
	r, prefix := &s.parts[s.ordinal[kind]-1], prefixOf(key)
	if r.before == nil {
		return descent{r.fences, prefix, 0, len(r.fences)}
	}
	b := bucketOf(kind, prefix)
	return descent{r.fences, prefix, int(r.before[b]), int(r.before[b+1]) + 1}
}

func (d *descent) done() bool { return d.end-d.low <= 1 }

func (d *descent) middle() *fence { return &d.fences[(d.low+d.end)/2] }

func (d *descent) step(s *stripe, key []byte) {
	if f := d.middle(); f.prefix < d.prefix || f.prefix == d.prefix && bytes.Compare(s.version(f.key).key(), key) <= 0 {
		d.low = (d.low + d.end) / 2
	} else {
		d.end = (d.low + d.end) / 2
	}
}

// place is as much of the key's place as a descent finds.
func (d *descent) place(s *stripe) place {
	if d.fences == nil {
		return place{}
	}
	return place{fence: d.low, leaf: s.leaf(d.fences[d.low].leaf)}
}
