package memtable

import (
	"encoding/binary"
	"math"
	"math/bits"
	"unsafe"
)

// A key's first byte is its kind. From slicedKind on, the second is the top of a slice's number, which
// spreads the rows evenly and keeps a shard's together. Any other keys work too, only with less concurrency.
const (
	slicedKind   = 0x20
	partsPerKind = 64
	// The last stripe has all rows of the earlier kinds.
	stripes = partsPerKind + 1
)

// A part is a range of keys of one kind and one stripe. Parts are numbered in the order of their keys.
type part int

func partOf(key []byte) part {
	switch {
	case len(key) == 0:
		return 0
	case len(key) == 1 || key[0] < slicedKind:
		return part(key[0]) * partsPerKind
	}
	return part(key[0])*partsPerKind + part(min(key[1], partsPerKind-1))
}

func (p part) kind() byte { return byte(p / partsPerKind) }

func (p part) stripe() int {
	if p.kind() < slicedKind && p%partsPerKind == 0 {
		return stripes - 1
	}
	return int(p % partsPerKind)
}

// A stripe is the rows of a window that share a lock. Each of its parts is a B-tree of two levels.
type stripe struct {
	arena
	ordinal [256]uint16 // of a kind among parts, from 1
	parts   []root
	shape   uint32 // counts the rows that were added, since each may move others
}

const leafRows = 63

// A leaf is rows in order. To compare a key with a row's is a cache miss, and a binary search would take six.
// So a leaf says where each key branches from the one before it, which makes it a Patricia trie, and a search takes one.
type leaf struct {
	count    uint32
	branches [leafRows]uint32 // the length of the common prefix, above the byte that follows it
	rows     [leafRows]ref
}

func (s *stripe) leaf(r ref) *leaf { return (*leaf)(unsafe.Pointer(&s.at(r)[0])) }

func (s *stripe) newLeaf() ref {
	r := s.alloc(int(unsafe.Sizeof(leaf{})))
	s.leaf(r).count = 0
	return r
}

func (s *stripe) fences(kind byte) []fence {
	if n := s.ordinal[kind]; n != 0 {
		return s.parts[n-1].fences
	}
	return nil
}

// A place is where a key is, or belongs.
type place struct {
	fence, slot int
	leaf        *leaf // nil if the part is empty
	found       bool

	// The key's closest neighbour in the leaf is the row at slot if before is set, and else the one before that.
	// branch is where the later of the two leaves the earlier.
	before bool
	branch uint32
}

// find is three steps, each of which begins with a cache miss: see [lookahead].
func (s *stripe) find(kind byte, key []byte) place {
	d := s.descend(kind, key)
	for !d.done() {
		d.step(s, key)
	}
	p := d.place(s)
	if p.leaf != nil {
		p.slot = p.leaf.closest(key)
		s.findSlot(&p, key)
	}
	return p
}

// closest follows each branch that the key has, and otherwise the first. No row shares more with the key than the one at the end.
//
//go:noinline
func (l *leaf) closest(key []byte) (slot int) {
	if len(key) == 0 {
		return 0
	}
	// The processor cannot predict which branches a key has, so the loop is written to need no jump for them.
	// Inlined, its result would be an address, and then the compiler does jump.
	const none = math.MaxUint32
	branches, skipped := l.branches[:l.count], uint32(none)
	for i := 1; i < len(branches); i++ {
		depth := branches[i] >> 8
		outcome := depth
		if at := min(depth, uint32(len(key)-1)); at<<8|uint32(key[at]) == branches[i] {
			outcome = none
		}
		if depth <= skipped {
			skipped = outcome
		}
		if skipped == none {
			slot = i
		}
	}
	return slot
}

// findSlot goes from the closest row to the key's own place.
func (s *stripe) findSlot(p *place, key []byte) {
	branches := p.leaf.branches[:p.leaf.count]
	closest := s.version(p.leaf.rows[p.slot]).key()
	switch n := commonPrefix(key, closest); {
	case n == len(key) && n == len(closest):
		p.found = true
	case n == len(key) || n < len(closest) && key[n] < closest[n]:
		p.before, p.branch = true, uint32(n)<<8|uint32(closest[n])
		for p.slot > 0 && branches[p.slot]>>8 > uint32(n) {
			p.slot--
		}
	default:
		p.branch = uint32(n)<<8 | uint32(key[n])
		for p.slot++; p.slot < len(branches); p.slot++ {
			if b := branches[p.slot]; b>>8 < uint32(n) || b>>8 == uint32(n) && b > p.branch {
				break
			}
		}
	}
}

func commonPrefix(a, b []byte) (n int) {
	end := min(len(a), len(b))
	for ; n+8 <= end; n += 8 {
		if x := binary.LittleEndian.Uint64(a[n:]) ^ binary.LittleEndian.Uint64(b[n:]); x != 0 {
			return n + bits.TrailingZeros64(x)/8
		}
	}
	for n < end && a[n] == b[n] {
		n++
	}
	return n
}

// write sets or deletes a row. A deleted one keeps its place, since it must hide the row in the tree.
func (s *stripe) write(kind byte, p place, w Write, seq uint32, views []uint32) {
	flags := byte(flagWasSet)
	if w.Op == Delete {
		flags = flagDeleted
	}
	if !p.found {
		s.insert(kind, p, s.newVersion(0, seq, flags, w.Key, w.Value))
		return
	}
	row := &p.leaf.rows[p.slot]
	flags = flags&flagDeleted | s.version(*row).flags()&flagWasSet
	// The old version is freed first, so a new one of about its size takes that very block.
	*row = s.newVersion(s.prune(*row, seq, views), seq, flags, w.Key, w.Value)
}

func (s *stripe) insert(kind byte, p place, row ref) {
	s.shape++
	if p.leaf == nil {
		first := s.newLeaf()
		s.parts = append(s.parts, root{fences: []fence{{leaf: first}}})
		s.ordinal[kind], p.leaf = uint16(len(s.parts)), s.leaf(first)
	}
	l := p.leaf
	copy(l.rows[p.slot+1:], l.rows[p.slot:l.count])
	copy(l.branches[p.slot+1:], l.branches[p.slot:l.count])
	l.rows[p.slot] = row
	if p.before {
		p.slot++ // the new row branches where its neighbour did
	}
	l.branches[p.slot] = p.branch
	if l.count++; l.count < leafRows {
		return
	}

	const stay = leafRows / 2
	upper := s.newLeaf()
	u := s.leaf(upper)
	copy(u.rows[:], l.rows[stay:])
	copy(u.branches[:], l.branches[stay:])
	l.count, u.count = stay, leafRows-stay
	key := s.version(u.rows[0]).key()
	s.parts[s.ordinal[kind]-1].insert(kind, p.fence+1, fence{prefixOf(key), s.newVersion(0, 0, 0, key, nil), upper})
}
