package memtable

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"sort"
	"unsafe"
)

// An order is a B-tree of two levels, over the first so many of a part's rows. Only cursors need one, so they build it.
//
// To keep every row in order as it was written cost most of a write, on each replica. And
// most parts are never scanned before their flush, which sorts them for far less.
type order struct {
	fences []fence
	count  rowID
}

// A fence leads to the leaf of the keys from its row's on. That of the first leaf has no row.
type fence struct {
	prefix uint64
	row    rowID
	leaf   *leaf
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

const leafRows = 63

// A leaf is rows in order. To compare a key with a row's is a cache miss, and a binary search would take six.
// So a leaf says where each key branches from the one before it, which makes it a Patricia trie, and a search takes one.
type leaf struct {
	count    uint32
	branches [leafRows]uint32 // the length of the common prefix, above the byte that follows it
	rows     [leafRows]rowID
}

func (p *partRows) newLeaf() *leaf {
	p.arena.size.Add(int64(unsafe.Sizeof(leaf{}) + unsafe.Sizeof(fence{})))
	return new(leaf)
}

// A place is where a key is, or belongs.
type place struct {
	fence, slot int
	leaf        *leaf // nil if the order is empty

	// The key's closest neighbour in the leaf is the row at slot if before is set, and else the one before that.
	// branch is where the later of the two leaves the earlier.
	before bool
	branch uint32
}

// place looks only among the rows that are in order.
func (p *partRows) place(key []byte) (at place) {
	fences, prefix := p.order.fences, prefixOf(key)
	if len(fences) == 0 {
		return at
	}
	at.fence = sort.Search(len(fences)-1, func(i int) bool {
		f := &fences[i+1]
		return f.prefix > prefix || f.prefix == prefix && bytes.Compare(p.key(f.row), key) > 0
	})
	at.leaf = fences[at.fence].leaf
	at.slot = at.leaf.closest(key)
	at.findSlot(key, p.key(at.leaf.rows[at.slot]))
	return at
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
func (p *place) findSlot(key, closest []byte) {
	branches := p.leaf.branches[:p.leaf.count]
	switch n := commonPrefix(key, closest); {
	case n == len(key) && n == len(closest): // it is that row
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

// orderUpTo adds the rows before that one to the order.
func (p *partRows) orderUpTo(end rowID) {
	for ; p.order.count < end; p.order.count++ {
		p.insert(p.place(p.key(p.order.count)), p.order.count)
	}
}

func (p *partRows) insert(at place, row rowID) {
	if at.leaf == nil {
		at.leaf = p.newLeaf()
		p.order.fences = []fence{{leaf: at.leaf}}
	}
	l := at.leaf
	copy(l.rows[at.slot+1:], l.rows[at.slot:l.count])
	copy(l.branches[at.slot+1:], l.branches[at.slot:l.count])
	l.rows[at.slot] = row
	if at.before {
		at.slot++ // the new row branches where its neighbour did
	}
	l.branches[at.slot] = at.branch
	if l.count++; l.count < leafRows {
		return
	}

	const stay = leafRows / 2
	upper := p.newLeaf()
	copy(upper.rows[:], l.rows[stay:])
	copy(upper.branches[:], l.branches[stay:])
	l.count, upper.count = stay, leafRows-stay
	first := upper.rows[0]
	p.order.fences = slices.Insert(p.order.fences, at.fence+1, fence{prefixOf(p.key(first)), first, upper})
}
