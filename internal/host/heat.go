package host

import (
	"iter"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

const (
	maxTallied = 512
	// tallyFor is how long turns are counted after somebody last asked.
	tallyFor = 10 * time.Second
)

// heat finds the busiest actors while somebody is looking, by the summary of Misra
// and Gries: when the tally has no room for an actor, every count falls by one instead.
// So a count is never too high, and too low by at most 1/maxTallied of all turns.
type heat struct {
	on atomic.Bool

	mu    sync.Mutex
	tally map[ident.Actor]int
	until time.Time
}

// count takes the actor of each of some turns.
func (h *heat) count(actors iter.Seq[ident.Actor]) {
	if !h.on.Load() {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if time.Now().After(h.until) {
		h.on.Store(false)
		return
	}
	for a := range actors {
		if len(h.tally) < maxTallied || h.tally[a] > 0 {
			h.tally[a]++
			continue
		}
		for other := range h.tally {
			if h.tally[other]--; h.tally[other] == 0 {
				delete(h.tally, other)
			}
		}
	}
}

// Busiest returns the turns of the busiest actors since it was last called, and
// has them counted for a while longer.
func (h *Host) Busiest() map[ident.Actor]int {
	heat := &h.heat
	heat.mu.Lock()
	defer heat.mu.Unlock()
	tally := heat.tally
	heat.tally, heat.until = map[ident.Actor]int{}, time.Now().Add(tallyFor)
	heat.on.Store(true)
	return tally
}

// Turns tells how many turns each hosted shard has committed under its token.
func (h *Host) Turns(tell func(ident.Shard, ident.Token, uint64)) {
	for _, sh := range *h.shards.Load() {
		tell(sh.session.Shard(), sh.session.Token(), sh.turns.Load())
	}
}
