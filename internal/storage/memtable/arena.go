package memtable

import (
	"encoding/binary"
	"math/bits"
	"sync/atomic"
)

// A ref names a block of an arena: its chunk, and its offset there in units of [grain]. Zero is none.
type ref uint32

const (
	grain = 16
	// Chunks double in size, so that a stripe with few rows takes little memory.
	firstChunk, fullChunk = 1 << 10, 64 << 10
	offsetBits            = 12

	// A block above this size is a chunk of its own. It is never used again, so a reader may keep it.
	largeBlock = 8 << 10
	classes    = 57
)

// An arena is memory without pointers, so the collector has nothing to do for its millions of rows.
// A freed block is used again for one of its class. Chunks go back to the collector, and only with their window.
type arena struct {
	chunks [][]byte
	vacant []ref // chunks that were large blocks
	free   [classes]ref
	next   ref // in the chunk that is being filled
	left   int // bytes there
	warmed int
	grown  int // its size
	size   *atomic.Int64
}

// classOf rounds a size up, by an eighth at most unless it is tiny.
func classOf(size int) (class, rounded int) {
	shift := max(bits.Len(uint(size-1)), 8) - 4
	steps := (size-1)>>shift + 1
	return (shift-4)*8 + steps, steps << shift
}

// at returns a block, and whatever follows it in its chunk.
func (a *arena) at(r ref) []byte { return a.chunks[r>>offsetBits][r&(1<<offsetBits-1)*grain:] }

// alloc returns a block that may hold anything.
func (a *arena) alloc(size int) ref {
	if size > largeBlock {
		return a.addChunk(size)
	}
	class, size := classOf(size)
	if r := a.free[class]; r != 0 {
		a.free[class] = ref(binary.LittleEndian.Uint32(a.at(r)))
		return r
	}
	if a.left < size {
		a.grown = min(max(2*a.grown, firstChunk, size), fullChunk)
		a.next, a.left, a.warmed = a.addChunk(a.grown), a.grown, a.grown
	}
	r := a.next
	a.next, a.left = r+ref(size/grain), a.left-size
	return r
}

func (a *arena) warm(size int) (sum uint32) {
	if a.left == 0 {
		return 0
	}
	rest := a.at(a.next)
	a.warmed = min(a.warmed, a.left)
	from := a.left - a.warmed
	if from > 4096 {
		return 0
	}
	to := min(from+size+8, len(rest))
	for i := from; i < to; i += 64 {
		sum += uint32(rest[i])
	}
	a.warmed = a.left - to
	return sum
}

func (a *arena) addChunk(size int) (r ref) {
	if n := len(a.vacant); n > 0 {
		r, a.vacant = a.vacant[n-1], a.vacant[:n-1]
	} else {
		if len(a.chunks) == 0 {
			a.chunks = append(a.chunks, nil)
		}
		r, a.chunks = ref(len(a.chunks))<<offsetBits, append(a.chunks, nil)
	}
	a.chunks[r>>offsetBits] = make([]byte, size)
	a.size.Add(int64(size))
	return r
}

func (a *arena) release(r ref, size int) {
	if size > largeBlock {
		a.chunks[r>>offsetBits], a.vacant = nil, append(a.vacant, r)
		a.size.Add(-int64(size))
		return
	}
	class, _ := classOf(size)
	binary.LittleEndian.PutUint32(a.at(r), uint32(a.free[class]))
	a.free[class] = r
}
