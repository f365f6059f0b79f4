package router

import (
	"sync"
	"time"
)

const (
	// gatherFor is a small part of the round for which a busy node's turns wait anyway.
	gatherFor = 500 * time.Microsecond
	// worthGathering is the fewest that must come in that time.
	worthGathering = 4
)

// gatherer lets what comes singly at a high rate go on in groups, in the order in which it came. At a low rate nothing waits.
//
// A send that goes on alone wakes a lane or a peer's writer, and takes half a dozen locks that every other
// processor wants too.
type gatherer[T any] struct {
	pass func([]T) // must not keep the slice

	mu        sync.Mutex
	gathering bool // the timer is set, or its function is running
	since     time.Time
	count     int // that have come since then, if it is not gathering
	waiting   []T
	spare     []T
	timer     *time.Timer
}

func (g *gatherer[T]) add(item T, now time.Time) {
	g.mu.Lock()
	if !g.gathering && g.isBusy(now) {
		g.gathering = true
		g.wait()
	}
	if g.gathering {
		g.waiting = append(g.waiting, item)
		g.mu.Unlock()
		return
	}
	g.mu.Unlock()
	g.pass([]T{item})
}

// isBusy counts an arrival.
func (g *gatherer[T]) isBusy(now time.Time) bool {
	if now.Sub(g.since) >= gatherFor {
		g.since, g.count = now, 0
	}
	g.count++
	return g.count > worthGathering
}

func (g *gatherer[T]) wait() {
	if g.timer == nil {
		g.timer = time.AfterFunc(gatherFor, g.release)
	} else {
		g.timer.Reset(gatherFor)
	}
}

// release runs once at a time.
func (g *gatherer[T]) release() {
	g.mu.Lock()
	group := g.waiting
	g.waiting, g.spare = g.spare, nil
	g.mu.Unlock()

	if len(group) > 0 {
		g.pass(group)
		clear(group)
	}

	g.mu.Lock()
	defer g.mu.Unlock()
	g.gathering = len(group) >= worthGathering || len(g.waiting) > 0
	if g.gathering {
		g.spare = group[:0]
		g.wait()
	}
}
