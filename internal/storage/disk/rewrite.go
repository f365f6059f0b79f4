package disk

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/keelhaul/keelhaul/internal/base/wake"
	"github.com/keelhaul/keelhaul/internal/storage/runs"
)

// Deletions that are spread over a kind make Pebble compact all of a level at once, for which a short disk has no room.
// So the span is rewritten in small steps instead. Each copies some live rows into a table, which takes the place of all
// that any level has between their keys. A table that is cut so becomes virtual, and its file goes with its last part.

const (
	// mostRewritten bounds a step, for which a flush may have to wait.
	mostRewritten = 8 << 20
	// A span is rewritten if one of so many parts of it is dead. With the second it soon frees more than it has written.
	// Any other must be sure to reach its end, or it would use up the room of the turns that delete.
	worthRewriting, soonAhead = 64, 6
)

// rewriteLoop is apart from [Disk.reclaimLoop], whose compactions may wait for good behind one that does not fit.
func (d *Disk) rewriteLoop(ctx context.Context) {
	for {
		select {
		case <-d.pressed:
		case <-ctx.Done():
			return
		}
		levels, err := d.db.SSTables()
		for _, pile := range pilesOf(slices.Concat(levels...)) { // across the levels, so that no table stays cut
			if err == nil {
				err = d.rewrite(ctx, pile.widen(spanOf(pile[0])), levels)
			}
		}
		if ctx.Err() == nil {
			d.failStore(err)
		}
	}
}

// weighRewrite gives the size of a span, Pebble's estimate of how much of that is deleted, and the most that a rewrite has on the disk twice.
func weighRewrite(s Span, levels [][]pebble.SSTableInfo) (size, dead, twice uint64) {
	for i, level := range levels {
		met, largest := tables(level).overlapping(s), uint64(0)
		for _, t := range met {
			dead, largest = dead+t.TableStats.PointDeletionsBytesEstimate+t.TableStats.RangeDeletionsBytesEstimate, max(largest, t.Size)
		}
		if i == 0 {
			largest = met.size()
		}
		size, twice = size+met.size(), twice+largest
	}
	return size, dead, twice
}

// rewrite stops early if the room runs out, or a snapshot stays open. The next try begins anew, so it then rests.
func (d *Disk) rewrite(ctx context.Context, s Span, levels [][]pebble.SSTableInfo) error {
	size, dead, twice := weighRewrite(s, levels)
	step, began := min(d.buffer/4, mostRewritten), time.Now()
	needed := 3 * step
	if dead < max(size/worthRewriting, d.buffer/8) {
		return nil
	} else if usage, err := d.spare(); err != nil || dead < size/soonAhead && usage.AvailBytes < twice+needed {
		return nil
	}
	for advanced := began; s.Start != nil && ctx.Err() == nil; {
		if usage, err := d.spare(); err != nil || usage.AvailBytes < needed || time.Since(advanced) > reclaimEvery {
			wake.After(ctx, 2*advanced.Sub(began))
			break
		}
		next, err := d.DB.tree.rewriteSome(s, step)
		if err != nil {
			return err
		} else if bytes.Equal(next, s.Start) {
			wake.After(ctx, measureEvery)
		} else {
			s.Start, advanced = next, time.Now()
		}
	}
	return nil
}

// rewriteSome returns the key at which to go on, or nil. It does nothing while a snapshot is open, since that would lose the rows.
func (t *tree) rewriteSome(s Span, size uint64) (next []byte, err error) {
	if t.db.Metrics().Snapshots.Count > 0 {
		return s.Start, nil
	}
	// Rows enter and leave Pebble only within such a commit, so none changes meanwhile.
	err = t.runs.Commit(runs.Change{}, func(changes []runs.Listing) (err error) {
		if err := t.saveWith()(changes); err != nil {
			return err
		}
		table := t.newTable(flushing)
		defer table.Discard()
		if next, err = t.copyRows(table, s, size); err != nil {
			return err
		} else if next != nil {
			s.End = next
		}
		defer t.latest.hold()()
		t.latest.edges.Add(1)
		defer t.latest.edges.Add(1)
		switch cut := (pebble.KeyRange{Start: s.Start, End: s.End}); {
		case t.db.Metrics().Snapshots.Count > 0:
			next = s.Start
		case len(table.paths) == 0:
			err = t.db.Excise(context.Background(), cut)
		default:
			_, err = t.db.IngestAndExcise(context.Background(), table.paths, nil, nil, cut)
		}
		return err
	})
	return next, err
}

// copyRows fills a table with about so many bytes of Pebble's rows, and returns the key of the first that it leaves out.
func (t *tree) copyRows(table *Table, s Span, size uint64) (next []byte, err error) {
	it, err := t.db.NewIter(&pebble.IterOptions{LowerBound: s.Start, UpperBound: s.End})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, it.Close(), table.Close()) }()
	for ok, copied := it.First(), uint64(0); ok; ok = it.Next() {
		if copied >= size {
			return bytes.Clone(it.Key()), nil
		}
		value, err := it.ValueAndErr()
		if err := errors.Join(err, table.beginRest()); err != nil {
			return nil, err
		} else if err := table.rest.Set(it.Key(), value); err != nil {
			return nil, err
		}
		copied += uint64(len(it.Key()) + len(value))
	}
	return nil, nil
}

// latestRows reads Pebble, but never during an excision. That takes the old rows away a moment before it shows the new ones.
type latestRows struct {
	*pebble.DB
	excising chan struct{} // held for one, and to open a snapshot
	edges    atomic.Uint64 // their beginnings and ends, so odd during one
}

func (r *latestRows) hold() (release func()) {
	r.excising <- struct{}{}
	return func() { <-r.excising }
}

// missedNothing reports whether no excision has been under way since edges had that value. If one has, it waits for its end.
func (r *latestRows) missedNothing(edges uint64) bool {
	if edges%2 == 0 && r.edges.Load() == edges {
		return true
	}
	r.hold()()
	return false
}

func (r *latestRows) Get(key []byte) ([]byte, io.Closer, error) {
	for {
		edges := r.edges.Load()
		if value, closer, err := r.DB.Get(key); err == nil || r.missedNothing(edges) {
			return value, closer, err
		}
	}
}

func (r *latestRows) NewIter(o *pebble.IterOptions) (*pebble.Iterator, error) {
	for {
		edges := r.edges.Load()
		it, err := r.DB.NewIter(o)
		if err != nil || r.missedNothing(edges) {
			return it, err
		}
		_ = it.Close() // it has read nothing
	}
}

// virtualSpans are those of the tables that have been cut. Their files still hold the rows that were cut out.
func (t *tree) virtualSpans() (spans []Span, _ error) {
	levels, err := t.db.SSTables()
	for _, table := range slices.Concat(levels...) {
		if table.Virtual {
			spans = append(spans, spanOf(table))
		}
	}
	return spans, err
}
