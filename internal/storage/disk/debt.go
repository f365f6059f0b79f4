package disk

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/limits"
	"github.com/keelhaul/keelhaul/internal/base/wake"
	"github.com/keelhaul/keelhaul/internal/storage/runs"
)

const (
	minGathered, maxGathered = 4, 12
	// flushesMeanwhile is room for those that come while the gathered ones are compacted.
	flushesMeanwhile = 4

	debtPoll = 20 * time.Millisecond

	// maxLullWait is short, because writes may be waiting too.
	lullPoll, maxLullWait = 2 * time.Millisecond, 500 * time.Millisecond
)

// flushesGathered is how many lie on top of each other before they are compacted. A compaction
// or an iterator holds a block of each, and a block is as large as its largest row.
func flushesGathered(memory int64) int {
	return int(min(max(memory/limits.Output, minGathered), maxGathered))
}

// debt knows how far compaction is behind.
type debt struct {
	failure   *failure
	held      *waitMeter
	tolerated int           // flushes on top of each other
	reshaped  chan struct{} // a flush or a compaction has ended
	depth     atomic.Int32
	ahead     atomic.Bool  // half of the flushes that may come during a compaction have yet to
	awaited   atomic.Int32 // by so many callers of [compactor.compact] and [debt.awaitLull]
	flushes   flushSizes
}

// Debt is how far compaction has fallen behind the writes, in flushes.
//
// The store never slows a write for it, since that would stop Raft. But each flush that
// waits makes reads dearer, and those take the processor from compaction, so a debt
// that is left alone feeds on itself. Whoever lets work in must heed it.
func (d *debt) Debt() int { return int(d.depth.Load()) }

// AwaitDebt holds back a write of that size while the debt, in rows like it, is more than so much
// memory. Flushes of smaller rows count for less, or small writes could keep a large one waiting
// for ever. It also returns once ctx has ended, or the disk has failed.
func (d *debt) AwaitDebt(ctx context.Context, size, memory int) {
	defer raise(&d.flushes.largest, uint64(size))
	tooDeep := func() bool {
		return d.Debt() > memory/size && d.flushes.bytes.Load() > int64(memory+d.tolerated*size) && d.failure.Err() == nil
	}
	if tooDeep() {
		defer d.held.begin()()
	}
	for tooDeep() {
		wake.Up(d.reshaped) // tables can also go without a compaction
		select {
		case <-time.After(debtPoll):
		case <-ctx.Done():
			return
		}
	}
}

// awaitLull hurries the compactions that are under way, and waits a while for their end. One holds about six
// copies of a large row, and a flush four. A store for which that row is most of a window has no room for both.
func (d *debt) awaitLull(s *scheduler) {
	d.awaited.Add(1)
	defer d.awaited.Add(-1)
	for polls := maxLullWait / lullPoll; polls > 0 && s.running.Load() > 0; polls-- {
		time.Sleep(lullPoll)
	}
}

// watch measures it after each flush and each compaction. Pebble tells of those
// under the lock that measuring takes.
func (d *debt) watch(t *tree, stop <-chan struct{}) {
	defer d.ahead.Store(false) // the store closes only once its compactions have ended
	for {
		select {
		case <-d.reshaped:
		case <-stop:
			return
		}
		if d.failure.Err() == nil {
			level, err := d.flushes.weigh(t.db, d.tolerated)
			d.failure.failStore(err)
			excess := int32(depthOf(level) - d.tolerated)
			d.depth.Store(max(int32(t.runs.Debt()), excess))
			d.ahead.Store(excess < -flushesMeanwhile/2)
		}
	}
}

// spread returns the pace for a table of a compaction. That follows the bytes applied, so that compaction takes a steady
// share of the processors, and not all of one for seconds. It hurries well before there is a debt, which would slow clients.
func (d *debt) spread(applied func() int64) func(bytes int) {
	pace := runs.NewPace(applied)
	return func(bytes int) {
		if d.ahead.Load() && d.awaited.Load() == 0 {
			pace(bytes)
		}
	}
}

// near reports whether compactions must hurry, or there would soon be a debt.
func (d *debt) near() bool { return !off("L") && !d.ahead.Load() }

// PaceBy makes flushes and compactions background work of a queue. Otherwise each would
// keep a processor for 10 ms at a time, and on a small machine every commit would wait for it.
func (d *Disk) PaceBy(q *admission.Queue) {
	d.guard.queue.Store(q)
	holdSnapshot(d)
	d.compactions.slicer.Store(&admission.Slicer{Queue: q, Late: d.debt.near})
}

// pacedFile is a table being written. Pebble writes it a block at a time, without its locks.
type pacedFile struct {
	vfs.File
	pace func(bytes int)
}

func (f *pacedFile) Write(p []byte) (int, error) {
	f.pace(len(p))
	return f.File.Write(p)
}
