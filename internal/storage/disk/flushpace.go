package disk

import (
	"iter"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/storage/memtable"
)

// At full speed a flush takes several processors and all of the device, at the same moment on every replica. So it
// has a schedule: it is done a little before the next is due, and takes an even share until then. While it keeps
// to that it rests often, and stands back like all work that can wait. Once it is late, it goes first.
const (
	// flushTime is the longest schedule, for a store that takes few writes. A small window is done sooner, by leastFlushRate.
	flushTime, leastFlushRate = 20 * time.Second, 4 << 20
	// flushCredit is how many bytes it may write at once.
	flushCredit = 1 << 20
	// rowOverhead is about what a row takes in the memtable, beside its key and value.
	rowOverhead = 32

	flushStep, flushRest = 64 << 10, 2 * time.Millisecond

	// A flush is late once it is behind by this part of its window, and by its credit.
	lateParts = 16
	// All other work together then writes one byte for so many of the flush's. But no write waits
	// beyond its deadline, so that nothing starves, and the flush may itself wait for a compaction.
	flushedPerOther, otherDeadline = 8, time.Second
)

// flushPace is one flush's schedule. Its writers share it.
type flushPace struct {
	size    int64          // of the window
	due     func() float64 // the share of it that the writes since have made due
	hurried func() bool    // somebody waits for it, or soon will

	began time.Time
	spent atomic.Int64
	lent  atomic.Int64 // what others have written while it was late
	done  chan struct{}
}

func newFlushPace(size int64, due func() float64, hurried func() bool) *flushPace {
	return &flushPace{size: size, due: due, hurried: hurried, began: time.Now(), done: make(chan struct{})}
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
			owed += len(row.Key) + len(row.Value) + rowOverhead
			if !yield(row) {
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

func (p *flushPace) earned() int64 {
	elapsed := time.Since(p.began).Seconds()
	share := max(p.due(), elapsed/flushTime.Seconds())
	return flushCredit + int64(max(share*float64(p.size), elapsed*leastFlushRate))
}

// late is false of no flush.
func (p *flushPace) late() bool {
	if p == nil {
		return false
	}
	select {
	case <-p.done:
		return false
	default:
		return p.earned()-p.spent.Load() > flushCredit+p.size/lateParts || p.hurried()
	}
}

// goFirst holds back so many bytes of other work while the flush is late.
// Writes wait for no other work, so a device that is short belongs to the flush.
func (p *flushPace) goFirst(bytes int) {
	if !p.late() {
		return
	}
	turn, deadline := p.lent.Add(int64(bytes))*flushedPerOther, time.Now().Add(otherDeadline)
	for p.late() && p.spent.Load() < turn && time.Now().Before(deadline) {
		select {
		case <-p.done:
		case <-time.After(flushRest):
		}
	}
}

func (p *flushPace) end() {
	if p != nil {
		close(p.done)
	}
}
