package transport

import (
	"cmp"
	"runtime"
	"slices"
	"time"
)

// call is a caller that waits for an answer.
type call struct {
	kind     Kind
	deadline time.Time // zero: none
	done     func(answer []byte, err error)
}

// calls holds the callers of one [outbound]. Whoever takes one out finishes it, which
// is why each is finished exactly once.
type calls struct {
	lastID  uint64
	waiting map[uint64]call
}

type numberedCall struct {
	id uint64
	call
}

func (cs *calls) add(c call) uint64 {
	if cs.waiting == nil {
		cs.waiting = make(map[uint64]call)
	}
	cs.lastID++
	cs.waiting[cs.lastID] = c
	return cs.lastID
}

func (cs *calls) take(id uint64) (call, bool) {
	c, ok := cs.waiting[id]
	delete(cs.waiting, id)
	return c, ok
}

// takeIf returns the calls in the order in which they were made, so that
// callers who retry keep it.
func (cs *calls) takeIf(match func(call) bool) []numberedCall {
	var taken []numberedCall
	for id, c := range cs.waiting {
		if match(c) {
			taken = append(taken, numberedCall{id, c})
			delete(cs.waiting, id)
		}
	}
	if len(cs.waiting) == 0 {
		cs.waiting = nil // a map never shrinks after a burst
	}
	slices.SortFunc(taken, func(a, b numberedCall) int { return cmp.Compare(a.id, b.id) })
	return taken
}

// busyCalls under way on a connection suggest that more calls, or more answers, are about to be queued.
const busyCalls = 4

// gather is for a writer that has just been woken, with that many calls under way.
//
// Go runs a woken goroutine next, ahead of all that were ready before. A writer would thus send
// each frame alone, while the goroutines that have the following ones wait for its system call.
// So on a busy connection it lets them go first. With nothing else to run, it goes on at once.
func gather(calls int) {
	if calls >= busyCalls {
		runtime.Gosched()
	}
}
