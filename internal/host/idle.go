package host

import (
	"cmp"
	"runtime"

	"github.com/keelhaul/keelhaul/internal/journal"
)

// activationOverhead is what an idle activation takes in parts of a fixed size.
const activationOverhead = 624

// maxUnpacked is how many small idle actors a host keeps as activations, which Go's collector must mark.
// The rest are packed: see [journal.Activator.Pack]. Answers are slow for as long as marking lasts, and 32,768 were two thirds of that.
const maxUnpacked = 4 << 10

// The next timers may take one in so many bytes of the budget for idle actors.
const agendaPart = 8

// idlers is the activations that have nothing to do. They are a cache, since all that they know is on the disk.
// The shard's lock guards it.
//
// Eviction gives each a second chance. An exact order of use would have every
// message write to the two neighbours of its actor in the list, and so miss the processor's cache twice more.
type idlers struct {
	queue    []*activation // some may have become busy since they joined
	bytes    int64         // of those that have not
	packable int           // likewise, those that [activation.packable] is set for
	grown    bool          // since the last eviction
}

// fitIdle keeps a shard's idle actors within its share of the host's budget. It needs the lock.
func (sh *shard) fitIdle() {
	share := sh.shardBudget() - sh.session.FeedBytes() - sh.session.AgendaBytes()
	sh.evictDownTo(share, cmp.Or(sh.Unpacked, maxUnpacked)/max(len(*sh.shards.Load()), 1))
	sh.session.FitPacked(share - sh.idle.bytes)
}

// sizeOfIdle is what an activation would take among the idlers, and whether it could be packed.
func sizeOfIdle(a *activation) (packable bool, size int32) {
	packable, bytes := true, len(a.actor.Key)
	if a.journal != nil {
		packable, bytes = a.journal.Packable() // which counts the name
	}
	return packable, int32(activationOverhead + bytes)
}

func (c *idlers) add(a *activation) {
	if a.packable {
		c.packable++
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

func (c *idlers) push(a *activation) { a.listed, c.queue = true, append(c.queue, a) }

func (c *idlers) pop() *activation {
	a := c.queue[0]
	c.queue[0], c.queue, a.listed = nil, c.queue[1:], false
	return a
}

// warm reads a byte of the activations that are next in line. See [lane.warm].
func (c *idlers) warm(n int) {
	var warmth byte
	for _, a := range c.queue[:min(n, len(c.queue))] {
		warmth += byte(a.phase) + byte(a.name.Hash())
	}
	runtime.KeepAlive(warmth)
}

// evictDownTo has activations dropped until the rest take no more than so many bytes, and packed until no more than so many could be.
func (sh *shard) evictDownTo(bytes int64, packable int) {
	c := &sh.idle
	c.grown, bytes = false, max(bytes, 0)
	over := func() bool { return c.bytes > bytes || c.packable > packable }
	for over() {
		var room [journal.PackedTogether]*journal.Actor
		toPack := room[:0]
		c.warm(min(max(c.packable-packable, 0), len(room)))
		for n := 0; n < len(room) && over(); n++ {
			switch a := c.pop(); {
			case a.phase != idle:
			case a.usedAgain, !a.packable && c.bytes <= bytes:
				a.usedAgain = false
				c.push(a)
			default:
				if c.bytes+journal.LeastPacked <= bytes && a.journal != nil {
					toPack = append(toPack, a.journal)
				}
				c.remove(a)
				a.phase = dropped
				sh.actors.remove(a)
			}
		}
		sh.session.Pack(toPack)
	}
}
