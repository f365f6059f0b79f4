package node

import (
	"context"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/wake"
)

// Every cache is bounded, but a bound alone never gives anything back: a node
// would keep the memory of its busiest hour, and the comparing of replicas would
// fill the store's cache even on one that was never used. So a node that has
// next to nothing to do lets go of what it can read again.
const (
	// A spell is quiet if it has at most this many requests and syncs. That leaves
	// room for the node's own chores, and is too few for a cache to matter.
	spell, quietWork = 10 * time.Second, 50
	// Actors are dearer to bring back than blocks, so they stay for longer.
	spellsToForget = 12

	// rouseWithin is how soon new work has the whole cache again.
	rouseWithin = 100 * time.Millisecond
)

// rest runs until ctx ends.
func (l *life) rest(ctx context.Context) {
	for ctx.Err() == nil {
		if !l.quietSpell(ctx) || l.lostMajority() {
			continue
		}
		restore := l.disk.ShrinkCache()
		l.store.SetResting(true)
		for spells, quiet := 1, true; quiet; spells++ {
			if spells == spellsToForget {
				l.host.Forget()
				l.store.DropCaches()
			}
			if l.cfg.Resting != nil {
				l.cfg.Resting()
			}
			quiet = l.quietSpell(ctx)
		}
		l.store.SetResting(false)
		restore()
	}
}

// lostMajority is a reason not to rest, since the node will have more to do than ever when it is back.
func (l *life) lostMajority() bool { return l.members.LeaseSpell() > 0 && !l.members.InMajority() }

// quietSpell returns true at the end of one, and false as soon as there is too much work.
func (l *life) quietSpell(ctx context.Context) bool {
	work := func() uint64 { return l.host.Requests() + l.disk.Syncs() }
	for start, before := time.Now(), work(); time.Since(start) < spell; {
		if !wake.After(ctx, l.cfg.Env.Pulse.Until(rouseWithin)) || work()-before > quietWork {
			return false
		}
	}
	return true
}
