package replication

import (
	"slices"
	"sync"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// fetchLine gives out the [maxCatchingUp] places for fetches in the background.
//
// If replicas simply took turns, all would catch up together at the very end, and their stand-ins would have no relief
// until then. So they go one after another, and first those that the node is to host. Every [fairEvery]th
// place is for whoever has waited longest, since those ahead may never keep up.
type fetchLine struct {
	mu      sync.Mutex
	taken   int
	passed  int            // places that were handed on
	waiting []*fetchTicket // longest first
}

const fairEvery = 8

type fetchTicket struct {
	rank   uint64        // the lowest goes first
	called chan struct{} // closed once it has a place
}

// join returns a ticket, which must leave in the end.
func (l *fetchLine) join(shard ident.Shard, toHost bool) *fetchTicket {
	t := &fetchTicket{uint64(shard), make(chan struct{})}
	if !toHost {
		t.rank += 1 << 32
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.taken < max(maxCatchingUp, xSlots) {
		l.taken++
		close(t.called)
	} else {
		l.waiting = append(l.waiting, t)
	}
	return t
}

// leave gives up the ticket's place, or its wait for one.
func (l *fetchLine) leave(t *fetchTicket) {
	l.mu.Lock()
	defer l.mu.Unlock()
	i := slices.Index(l.waiting, t)
	if i < 0 && len(l.waiting) == 0 {
		l.taken--
		return
	} else if i < 0 {
		i = l.next()
		close(l.waiting[i].called)
	}
	l.waiting = slices.Delete(l.waiting, i, i+1)
}

func (l *fetchLine) next() (first int) {
	if l.passed++; l.passed%fairEvery == 0 {
		return 0
	}
	for i, t := range l.waiting {
		if t.rank < l.waiting[first].rank {
			first = i
		}
	}
	return first
}

func (l *fetchLine) inUse() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.taken > 0
}
