package disk

import (
	"iter"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/storage/memtable"
)

// At full speed a flush takes several processors and all of the device, at the same moment on every replica.
// So it is spread over the writes that follow it, for as long as the memtable and the log have room for those.
const (
	// flushDue is how much of the next window may be filled when a flush ends. The rest is for a burst, or a slow fsync.
	flushDue = 5.0 / 8
	// flushedPerLogged bounds its pace when the log has no room left.
	flushedPerLogged = 4
	// idleFlushRate is the fewest bytes of rows that it earns in a second, and flushCredit how many it begins with.
	idleFlushRate, flushCredit = 16 << 20, 4 << 20

	flushStep, flushRest = 64 << 10, 2 * time.Millisecond

	// A flush is late once it is so far behind its pace.
	flushSlack = 2 * flushCredit
	// All other work together then writes one byte for so many of the flush's. But no write waits
	// beyond its deadline, so that nothing starves, and the flush may itself wait for a compaction.
	flushedPerOther, otherDeadline = 8, time.Second
	// deviceMemory is about for how much of a flush's past it is judged whether the device holds it up.
	deviceMemory = 100 * time.Millisecond
)

// flushPace is shared by the writers of one flush.
type flushPace struct {
	bytes   int64          // of all its rows
	due     func() float64 // the part of those that it should have written
	hurried func() bool

	began   time.Time
	spent   atomic.Int64
	waiting atomic.Int64 // bytes of other work that it holds back
	done    chan struct{}

	onDevice atomic.Int64 // how much longer its writers have lately waited for the device than done anything else
}

func newFlushPace(bytes int64, due func() float64, hurried func() bool) *flushPace {
	return &flushPace{bytes: bytes, due: due, hurried: hurried, began: time.Now(), done: make(chan struct{})}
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
	// Its turn comes after those of the others that wait. What either side wrote earlier counts for nothing.
	turn, deadline := p.spent.Load()+p.waiting.Add(int64(bytes))*flushedPerOther, time.Now().Add(otherDeadline)
	defer p.waiting.Add(-int64(bytes))
	for p.heldUp() && p.spent.Load() < turn && time.Now().Before(deadline) {
		select {
		case <-p.done:
		case <-time.After(flushRest):
		}
	}
}

func (p *flushPace) heldUp() bool { return p.onDevice.Load() > 0 && p.behind(p.earned()) }

// noteTimes takes how long a write or a sync took, and how long its writer did other things before it.
func (p *flushPace) noteTimes(device, other time.Duration) {
	sum := time.Duration(p.onDevice.Load()) + device - other // another writer's may be lost, which does no harm
	p.onDevice.Store(int64(min(max(sum, -deviceMemory), deviceMemory)))
}

// late reports whether it should no longer wait for an idle processor.
func (p *flushPace) late() bool { return p != nil && p.behind(p.owed()) }

func (p *flushPace) behind(goal int64) bool {
	return p.underWay() && (goal-p.spent.Load() > flushSlack || p.hurried())
}

func (p *flushPace) underWay() bool {
	if p == nil {
		return false
	}
	select {
	case <-p.done:
		return false
	default:
		return true
	}
}

// written is the part of its rows that a flush under way has written.
func (p *flushPace) written() float64 {
	if !p.underWay() {
		return 0
	}
	return float64(p.spent.Load()) / float64(max(p.bytes, 1))
}

func (p *flushPace) end() {
	if p != nil {
		close(p.done)
	}
}

func (p *flushPace) owed() int64 { return flushCredit + int64(p.due()*float64(p.bytes)) }

func (p *flushPace) earned() int64 {
	return max(p.owed(), flushCredit+int64(time.Since(p.began).Seconds()*idleFlushRate))
}
