package process

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

// Left alone, Go sizes the heap anew after each collection, as a multiple of what was live at that instant. When it
// comes out larger, every allocation for some seconds gets a page that was never touched. A virtual machine may have to
// get each such page from its host, at seconds a gigabyte, and the node stalls.
//
// So the heap keeps one size, and grows in a few steps, whose pages are touched before any request can be given them.
// Those pages are ordinary allocations meanwhile, so Go's memory limit counts them. See journal/decisions/660.

const (
	// steadyFrom is the least budget with a steady heap. A smaller one is at its limit within moments.
	steadyFrom = 1 << 30
	// pieceSize is how much the heap grows by at a time. Smaller gaps stay free for the node's work while it grows.
	pieceSize = 16 << 20
	// touchPause is how many times longer than a piece took to touch the next one waits, so that a busy node hardly notices.
	touchPause = 2
	// longestCycle is how long Go lets pass without a collection.
	longestCycle = 2 * time.Minute
)

// heapState is what Go says of its heap, in bytes.
type heapState struct {
	at        time.Time
	live      int64 // at the last collection
	roots     int64 // stacks and globals, which count towards the next one
	room      int64 // for objects, in pages that Go has not given back
	overhead  int64 // all other memory that counts towards the limit
	limit     int64
	allocated int64 // ever
	forced    int64 // the number of collections that were asked for
}

func readHeap() heapState {
	read := func(name string) int64 {
		sample := []metrics.Sample{{Name: name}}
		metrics.Read(sample)
		return int64(sample[0].Value.Uint64())
	}
	room := read("/memory/classes/heap/objects:bytes") + read("/memory/classes/heap/free:bytes")
	return heapState{
		at:        time.Now(),
		live:      read("/gc/heap/live:bytes"),
		roots:     read("/gc/scan/stack:bytes") + read("/gc/scan/globals:bytes"),
		room:      room,
		overhead:  read("/memory/classes/total:bytes") - read("/memory/classes/heap/released:bytes") - room,
		limit:     read("/gc/gomemlimit:bytes"),
		allocated: read("/gc/heap/allocs:bytes"),
		forced:    read("/gc/cycles/forced:gc-cycles"),
	}
}

// nextSize is the heap's size after the cycle from last to now. Zero leaves it to Go.
func nextSize(size int64, last, now heapState) int64 {
	// The heap gets no more than Go would have come to use.
	cycles := float64(longestCycle) / float64(max(now.at.Sub(last.at), time.Millisecond))
	want := now.live + min(now.live*garbagePercent/100, int64(cycles*float64(now.allocated-last.allocated)))
	// Go gives pages back from 95% of its limit on.
	most := now.limit/10*9 - now.overhead
	switch {
	case want < 4*pieceSize:
		return 0
	case want < size/3:
		return want
	case want > size/2*3 && most > size/8*9:
		return min(want, most)
	}
	return size
}

// percentFor is the GOGC at which the heap reaches size, but which leaves room for as much garbage as is live.
// Of what is live, so much may be pieces.
func percentFor(size, pieces int64, now heapState) int {
	if size == 0 {
		return garbagePercent
	}
	garbage := max(size-now.live, now.live-pieces)
	return int(max(100*garbage/(now.live+now.roots), 1))
}

// KeepHeapSteady sizes the heap for the rest of the process's life, unless the budget is small or an operator has set GOGC.
func KeepHeapSteady(budget int64) {
	if budget < steadyFrom || os.Getenv("GOGC") != "" {
		return
	}
	h := steadyHeap{last: readHeap()}
	for collected := nextCollection(); ; {
		h.touchUntil(collected)
		collected = nextCollection()
		h.resize(readHeap())
	}
}

// nextCollection is closed once the next collection is over.
func nextCollection() <-chan struct{} {
	done := make(chan struct{})
	runtime.AddCleanup(new([32]byte), func(done chan struct{}) { close(done) }, done)
	return done
}

type steadyHeap struct {
	size      int64 // or 0, which leaves it to Go
	last      heapState
	untouched [][]byte // new pages, which are kept from all other allocations
	growing   bool     // some were in this cycle, so what it finds live is no measure
}

// touchUntil touches pieces and lets go of them, and returns after the next collection.
func (h *steadyHeap) touchUntil(collected <-chan struct{}) {
	for pause := time.Duration(0); len(h.untouched) > 0; {
		select {
		case <-collected:
			return
		case <-time.After(pause):
		}
		began := time.Now()
		touch(h.untouched[0])
		h.untouched[0], h.untouched = nil, h.untouched[1:]
		pause = touchPause * time.Since(began)
	}
	<-collected
}

// resize follows each collection.
func (h *steadyHeap) resize(now heapState) {
	was := h.size
	switch {
	case now.forced != h.last.forced: // the node rests, and is giving memory back
		h.size, h.untouched = 0, nil
	case !h.growing:
		h.size = nextSize(was, h.last, now)
	}
	debug.SetGCPercent(percentFor(h.size, int64(len(h.untouched))*pieceSize, now))
	if h.size > was {
		h.untouched = takeNewPages(h.size, now)
	}
	h.last, h.growing = readHeap(), len(h.untouched) > 0
}

// takeNewPages allocates until the heap has room for size, and returns the pieces that added to it. Go fills the
// large gaps in its old pages first, which only brings the next collection nearer. It stops short of beginning that.
func takeNewPages(size int64, now heapState) (pieces [][]byte) {
	for used, room := now.live, now.room; room < size && used+pieceSize < size/10*9; used += pieceSize {
		piece, before := make([]byte, pieceSize), room
		if room = readHeap().room; room > before+pieceSize/2 {
			pieces = append(pieces, piece)
		}
	}
	return pieces
}
