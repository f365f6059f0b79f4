package host

import (
	"cmp"

	"github.com/keelhaul/keelhaul/internal/journal"
)

// activationOverhead is what an idle activation takes in parts of a fixed size.
const activationOverhead = 624

// maxUnpacked is how many small idle actors a host keeps as activations, which Go's collector must mark.
// The rest are packed: see [journal.Actor.Pack]. Answers are slow for as long as marking lasts, and 32,768 were two thirds of that.
const maxUnpacked = 4 << 10

// idlers is the activations that have nothing to do. They are a cache, since all that they know is on the disk.
// The shard's lock guards it.
//
// Eviction gives each a second chance. An exact order of use would have every
// message write to the two neighbours of its actor in the list, and so miss the processor's cache twice more.
type idlers struct {
	first, last *activation // some may have become busy since they joined
	bytes       int64       // of those that have not
	packable    int         // likewise, those that [activation.packable] is set for
	grown       bool        // since the last eviction
}

// fitIdle keeps a shard's idle actors within its share of the host's budget. It needs the lock.
func (sh *shard) fitIdle() {
	share := sh.shardBudget() - sh.session.FeedBytes()
	sh.idle.evictDownTo(share, int(sh.shareOf(int64(cmp.Or(sh.Unpacked, maxUnpacked)))))
	sh.session.FitPacked(share - sh.idle.bytes)
}

func (c *idlers) add(a *activation) {
	a.size = activationOverhead + int32(len(a.actor.Key))
	if a.packable = a.journal == nil || a.journal.Packable(); a.packable {
		c.packable++
	}
	if a.journal != nil {
		a.size += int32(a.journal.Bytes())
	}
	c.bytes, c.grown = c.bytes+int64(a.size), true
	if a.usedAgain = a.listed; !a.listed {
		c.push(a)
	}
}

func (c *idlers) remove(a *activation) {
	if c.bytes -= int64(a.size); a.packable {
		c.packable--
	}
}

func (c *idlers) push(a *activation) {
	if a.listed = true; c.first == nil {
		c.first = a
	} else {
		c.last.nextIdle = a
	}
	c.last = a
}

// evictDownTo has activations dropped until the rest take no more than so many bytes, and packed until no more than so many could be.
func (c *idlers) evictDownTo(bytes int64, packable int) {
	bytes = max(bytes, 0)
	for c.grown = false; c.bytes > bytes || c.packable > packable; {
		a := c.first
		if c.first, a.nextIdle, a.listed = a.nextIdle, nil, false; c.first == nil {
			c.last = nil
		}
		switch {
		case a.phase != idle:
		case a.usedAgain, !a.packable && c.bytes <= bytes:
			a.usedAgain = false
			c.push(a)
		default:
			if c.bytes+journal.LeastPacked <= bytes && a.journal != nil {
				a.journal.Pack()
			}
			c.remove(a)
			a.drop()
		}
	}
}
