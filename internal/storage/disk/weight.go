package disk

import (
	"context"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
)

// restAfterWeighing is how many times as long as a round of weighing took the next must wait.
const restAfterWeighing = 4

// weight is what a rewrite of a span would gain and need.
type weight struct {
	size, dead uint64
	twice      uint64 // the most that it has on the disk twice
	tables     int
	live       uint64 // what it would write; zero in an estimate
}

// estimate reads no row. Pebble takes each deleted one to be of the average size, and counts none that was replaced, so far more may be dead.
func estimate(s Span, levels [][]pebble.SSTableInfo) (w weight) {
	for i, level := range levels {
		met, largest := tables(level).overlapping(s), uint64(0)
		for _, t := range met {
			w.dead += t.TableStats.PointDeletionsBytesEstimate + t.TableStats.RangeDeletionsBytesEstimate
			largest = max(largest, t.Size)
		}
		if i == 0 {
			largest = met.size()
		}
		w.size, w.twice, w.tables = w.size+met.size(), w.twice+largest, w.tables+len(met)
	}
	return w
}

// scales find how much of a span is really dead. That takes a read of it all, so they remember the result while its estimate stays the same.
type scales struct {
	earlier, found map[weight]weight
	resting        bool // in this round
	took           time.Duration
	rested         time.Time
}

func (c *scales) nextRound() {
	if c.took > 0 {
		c.rested, c.took = time.Now().Add(restAfterWeighing*c.took), 0
	}
	c.earlier, c.found, c.resting = c.found, map[weight]weight{}, time.Now().Before(c.rested)
}

// charge counts the time since then towards the next rest.
func (c *scales) charge(began time.Time) { c.took += time.Since(began) }

// correct replaces an estimate, if the span can have dead rows or is unwieldy, and the disk holds turns back or is piling up.
func (c *scales) correct(ctx context.Context, r rewriter, s Span, estimate weight) (_ weight, read bool, _ error) {
	if usage, err := r.space.spare(); err != nil || usage.AvailBytes >= ampleFrom(usage, r.space.buffer) && !r.pilingUp(usage) ||
		estimate.dead == 0 && estimate.tables == 1 && !r.unwieldy(estimate) || estimate.size < r.space.buffer/8 {
		return estimate, false, nil
	}
	w, known := c.earlier[estimate]
	if !known && c.resting {
		return estimate, false, nil
	} else if !known {
		began := time.Now()
		live, err := r.tree.liveSize(ctx, s, r.step())
		if err != nil {
			return estimate, true, err
		}
		c.charge(began)
		w = estimate
		w.live, w.dead = live, w.size-min(w.size, live)
	}
	c.found[estimate] = w
	return w, !known, nil
}

// liveSize makes the tables that a rewrite would, and only counts their bytes. It holds on to no file for long.
func (t *tree) liveSize(ctx context.Context, s Span, step uint64) (_ uint64, err error) {
	var size byteCounter
	for s.Start != nil && err == nil {
		table := sstable.NewWriter(&size, t.scratch.options)
		s.Start, err = t.someRows(s, step, table.Set)
		err = errors.Join(err, table.Close(), ctx.Err())
	}
	return uint64(size), err
}

// byteCounter is a table's file that keeps nothing.
type byteCounter uint64

func (c *byteCounter) Write(p []byte) error {
	*c += byteCounter(len(p))
	return nil
}

func (*byteCounter) Finish() error { return nil }
func (*byteCounter) Abort()        {}
