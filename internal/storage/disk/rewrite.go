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
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/internal/base/wake"
	"github.com/keelhaul/keelhaul/internal/storage/runs"
)

// Deletions that are spread over a kind make Pebble compact all of a level at once, for which a short disk has no room.
// So the span is rewritten in small steps instead. Each copies some live rows into a table, which takes the place of all
// that any level has between their keys. A table that is cut so becomes virtual, and its file goes with its last part.

const (
	// mostRewritten bounds a step, for which a flush may have to wait.
	mostRewritten = 8 << 20
	// stepsInRoom is how many times a step must fit on the disk.
	stepsInRoom = 3
	// pilesInRoom is how many times level 0 must fit on the disk while nothing compacts it.
	pilesInRoom = 4
	// A span is rewritten if one of so many parts of it is dead. With the second it soon frees more than it has written.
	// Any other must be sure to reach its end, or it would use up the room of the turns that delete.
	worthRewriting, soonAhead = 64, 6
)

// rewriter is apart from the [reclaimer], whose compactions may wait for good behind one that does not fit.
type rewriter struct {
	tree        *tree
	space       *space
	compactions *scheduler
}

// run returns when ctx ends, which only the disk's closing or failure may do.
func (r rewriter) run(ctx context.Context) {
	var scales scales
	for {
		select {
		case <-r.space.pressed:
		case <-ctx.Done():
			return
		}
		if err := r.rewritePiles(ctx, &scales); ctx.Err() == nil {
			r.space.failure.failStore(err)
		}
	}
}

// rewritePiles is one round. Its piles reach across the levels, so that no table stays cut.
// A flush may join those that are left while one is read, so they are then listed anew.
func (r rewriter) rewritePiles(ctx context.Context, scales *scales) error {
	scales.nextRound()
	for from := []byte{}; from != nil && ctx.Err() == nil; {
		levels, err := r.tree.db.SSTables()
		if err != nil {
			return err
		}
		rest, read := from, false
		from = nil
		for _, pile := range pilesOf(slices.Concat(levels...)) {
			s := pile.widen(spanOf(pile[0]))
			if read {
				from = s.Start
				break
			} else if bytes.Compare(s.End, rest) <= 0 {
				continue
			} else if read, err = r.rewriteIfDue(ctx, s, estimate(s, levels), scales); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r rewriter) step() uint64 { return min(r.space.buffer/4, mostRewritten) }

func (r rewriter) mayRewrite(w weight) bool {
	usage, err := r.space.spare()
	return err == nil && w.dead >= max(w.size/worthRewriting, r.space.buffer/8) &&
		(w.dead >= w.size/soonAhead || usage.AvailBytes >= w.twice+stepsInRoom*r.step())
}

// unwieldy reports whether a rewrite of the span may need more room than turns leave.
func (r rewriter) unwieldy(w weight) bool { return w.twice > buffersInFloor*r.space.buffer }

// pilingUp reports whether a disk that holds no turn back yet may soon have more in level 0 than a rewrite has room for.
// That level grows with every flush while compactions are put off, which they are long before the reserve is touched.
func (r rewriter) pilingUp(usage vfs.DiskUsage) bool {
	return r.compactions.resting.Load() > 0 && usage.AvailBytes >= reserveOf(usage, r.space.buffer) &&
		uint64(r.tree.db.Metrics().Levels[0].TablesSize) >= usage.AvailBytes/pilesInRoom
}

// mayFlatten reports whether to rewrite an unwieldy span while there is still room for that, though nothing of it need be dead.
// It then is one layer of small tables, so that a later rewrite frees at each step what it has written.
func (r rewriter) mayFlatten(w weight) bool {
	usage, err := r.space.spare()
	growth := w.live - min(w.live, w.size) // small tables take a little more
	return err == nil && r.unwieldy(w) && w.live > 0 && growth <= r.space.buffer && usage.AvailBytes >= w.twice+growth+stepsInRoom*r.step()
}

// rewriteIfDue reports whether it has read the span, if only to weigh it.
func (r rewriter) rewriteIfDue(ctx context.Context, s Span, w weight, scales *scales) (read bool, err error) {
	if !r.mayRewrite(w) {
		if w, read, err = scales.correct(ctx, r, s, w); err != nil {
			return read, err
		} else if r.mayFlatten(w) {
			defer scales.charge(time.Now())
		} else if !r.mayRewrite(w) {
			return read, nil
		}
	}
	return true, r.rewrite(ctx, s)
}

// rewrite stops early if the room stays short, or a snapshot stays open. The next try begins anew, so it then rests.
func (r rewriter) rewrite(ctx context.Context, s Span) error {
	step, began := r.step(), time.Now()
	for advanced := began; s.Start != nil && ctx.Err() == nil; {
		if usage, err := r.space.spare(); err != nil || time.Since(advanced) > reclaimEvery {
			wake.After(ctx, 2*advanced.Sub(began))
			break
		} else if usage.AvailBytes < stepsInRoom*step { // a merge or a compaction may have it for a moment
			wake.After(ctx, measureEvery)
			continue
		}
		next, err := r.tree.rewriteSome(s, step)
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
	next, err = t.someRows(s, size, func(key, value []byte) error {
		if err := table.beginRest(); err != nil {
			return err
		}
		return table.rest.Set(key, value)
	})
	return next, errors.Join(err, table.Close())
}

func (t *tree) someRows(s Span, size uint64, take func(key, value []byte) error) (next []byte, err error) {
	it, err := t.db.NewIter(&pebble.IterOptions{LowerBound: s.Start, UpperBound: s.End})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, it.Close()) }()
	for ok, taken := it.First(), uint64(0); ok; ok = it.Next() {
		if taken >= size {
			return bytes.Clone(it.Key()), nil
		}
		value, err := it.ValueAndErr()
		if err != nil {
			return nil, err
		} else if err := take(it.Key(), value); err != nil {
			return nil, err
		}
		taken += uint64(len(it.Key()) + len(value))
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
