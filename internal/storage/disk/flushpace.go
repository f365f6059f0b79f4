package disk

import (
	"iter"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/storage/memtable"
)

// At full speed a flush takes several processors and all of the device, at the same moment on every replica.
// So it is spread over the writes that follow it, and is done when those have logged a quarter of what it has.
const (
	flushedPerLogged = 1
	// idleFlushRate is how many bytes of rows it earns in a second besides, and flushCredit how many it begins with.
	idleFlushRate, flushCredit = 1 << 20, 4 << 20

	flushStep, flushRest = 64 << 10, 2 * time.Millisecond

	// A flush is late once it has earned so much more than it has written.
	flushSlack = 2 * flushCredit
	// All other work together then writes one byte for so many of the flush's. But no write waits
	// beyond its deadline, so that nothing starves, and the flush may itself wait for a compaction.
	flushedPerOther, otherDeadline = 8, time.Second
	// deviceMemory is about for how much of a flush's past it is judged whether the device holds it up.
	deviceMemory = 100 * time.Millisecond
)

// flushPace is shared by the writers of one flush.
type flushPace struct {
	logged  func() uint64
	hurried func() bool

	from  uint64 // what logged said as the flush began
	began time.Time
	spent atomic.Int64
	lent  atomic.Int64 // what others have written while it was late
	done  chan struct{}

	onDevice atomic.Int64 // how much longer its writers have lately waited for the device than done anything else
}

func newFlushPace(logged func() uint64, hurried func() bool) *flushPace {
	return &flushPace{logged: logged, hurried: hurried, from: logged(), began: time.Now(), done: make(chan struct{})}
}

// rows yields them no faster than they are earned. A nil pace is no limit.
func (p *flushPace) rows(all iter.Seq[memtable.Row]) iter.Seq[memtable.Row] {
	if p == nil {
		return all
	}
	return func(yield func(memtable.Row) bool) {
		owed := 0
		for row := range all {
			if owed >= flushStep {
				p.spend(owed)
				owed = 0
			}
			if owed += len(row.Key) + len(row.Value); !yield(row) {
				return
			}
		}
	}
}

func (p *flushPace) spend(bytes int) {
	for spent := p.spent.Add(int64(bytes)); spent > p.earned() && !p.hurried(); {
		time.Sleep(flushRest)
	}
}

// goFirst holds back so many bytes of other work while the device makes the flush late.
// Writes wait for no other work, so a device that is short belongs to the flush. But a busy node's flushes are
// late nearly all the time for want of a processor, and to hold back its merges then would only starve them.
func (p *flushPace) goFirst(bytes int) {
	if p == nil || !p.heldUp() {
		return
	}
	turn, deadline := p.lent.Add(int64(bytes))*flushedPerOther, time.Now().Add(otherDeadline)
	for p.heldUp() && p.spent.Load() < turn && time.Now().Before(deadline) {
		select {
		case <-p.done:
		case <-time.After(flushRest):
		}
	}
}

func (p *flushPace) heldUp() bool { return p.onDevice.Load() > 0 && p.late() }

// noteTimes takes how long a write or a sync took, and how long its writer did other things before it.
func (p *flushPace) noteTimes(device, other time.Duration) {
	sum := time.Duration(p.onDevice.Load()) + device - other // another writer's may be lost, which does no harm
	p.onDevice.Store(int64(min(max(sum, -deviceMemory), deviceMemory)))
}

func (p *flushPace) late() bool {
	select {
	case <-p.done:
		return false
	default:
		return p.earned()-p.spent.Load() > flushSlack || p.hurried()
	}
}

func (p *flushPace) end() {
	if p != nil {
		close(p.done)
	}
}

func (p *flushPace) earned() int64 {
	return flushCredit + flushedPerLogged*int64(p.logged()-p.from) + int64(time.Since(p.began).Seconds()*idleFlushRate)
}
