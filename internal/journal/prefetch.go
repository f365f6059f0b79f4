package journal

import (
	"sync/atomic"
	"time"
)

// prefetcher is a store that can have its device read for many keys at once. [*disk.Store] is one.
type prefetcher interface{ Prefetch(keys [][]byte) }

// coldness tells whether heads come from the device or from memory. To prefetch one that is in memory doubles its
// cost, so that pays only if over a quarter are slow. A lower bar is also met by a node that is short of processors.
//
// Prefetched reads say nothing. So a verdict lasts for so many of them, and then the next reads are judged afresh.
type coldness struct {
	score atomic.Int32
	left  atomic.Int32 // reads for which it is cold
}

const (
	slowRead              = 60 * time.Microsecond
	slowWeight, coldScore = 3, 32
	coldReads             = 2048
)

// note may lose an update to another, which does no harm.
func (c *coldness) note(took time.Duration) {
	switch score := c.score.Load(); {
	case c.left.Load() > 0:
		c.left.Add(-1)
	case took > slowRead && score >= coldScore:
		c.score.Store(0)
		c.left.Store(coldReads)
	case took > slowRead:
		c.score.Store(score + slowWeight)
	case score > 0:
		c.score.Store(score - 1)
	}
}

// Cold reports whether [Activator.Prefetch] is worth its cost just now.
func (s *Activator) Cold() bool { return s.coldness.left.Load() > 0 }

// Prefetch begins to read the heads of actors that are about to be activated. It changes no answer.
func (s *Activator) Prefetch(actors []Name) {
	var keys [][]byte
	for _, n := range actors {
		if !s.IsPacked(n) {
			keys = append(keys, n.key(kindHead, nil, nil))
		}
	}
	if store, ok := s.DB.(prefetcher); ok && len(keys) > 1 {
		store.Prefetch(keys)
	}
}

// IsPacked reports whether an actor can be activated without a read.
func (s *Activator) IsPacked(n Name) bool {
	s.packed.mu.Lock()
	defer s.packed.mu.Unlock()
	_, ok := s.packed.place(n.hash)
	return ok
}
