package journal

import (
	"hash/maphash"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// prefetcher is a store that can have its device read for many keys at once. [*disk.Store] is one.
type prefetcher interface{ Prefetch(keys [][]byte) }

// coldness tells whether heads come from the device or from memory. To prefetch one that is in memory doubles its cost.
//
// It says cold once more than one read in slowWeight is slow. A prefetched batch still has one, which waits for the device.
type coldness struct{ score atomic.Int32 }

const (
	slowRead            = 60 * time.Microsecond
	slowWeight, coldest = 32, 256
)

// note may lose an update to another, which does no harm.
func (c *coldness) note(took time.Duration) {
	if score := c.score.Load(); took > slowRead {
		c.score.Store(min(score+slowWeight, coldest))
	} else if score > 0 {
		c.score.Store(score - 1)
	}
}

// Cold reports whether [Activator.Prefetch] is worth its cost just now.
func (s *Activator) Cold() bool { return s.coldness.score.Load() > coldest/2 }

// Prefetch begins to read the heads of actors that are about to be activated. It changes no answer.
func (s *Activator) Prefetch(actors []ident.Actor) {
	var keys [][]byte
	for _, a := range actors {
		if o := ownerOf(a); !s.packed.has(o.address) {
			keys = append(keys, o.key(kindHead, nil, nil))
		}
	}
	if store, ok := s.DB.(prefetcher); ok && len(keys) > 1 {
		store.Prefetch(keys)
	}
}

// IsPacked reports whether an actor can be activated without a read.
func (s *Activator) IsPacked(a ident.Actor) bool { return s.packed.has(ownerOf(a).address) }

func (p *packedActors) has(address string) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.index == nil {
		return false
	}
	_, ok := p.index[maphash.String(p.seed, address)]
	return ok
}
