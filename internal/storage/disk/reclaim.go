package disk

import (
	"bytes"
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// A deletion gives no room back until a compaction meets it together with its rows. Pebble drops the tables of lower
// levels that a deletion covers, but leaves level 0 alone until a dozen flushes lie on top of each other. Over
// expired history, or a truncated log, that may be never: nothing more is written there. So a disk that
// is getting short has those parts of level 0 compacted at once.
//
// A compaction writes before it frees, and a full disk stops the node. So one is begun only if all the
// tables that it meets, but for those that are wholly deleted, would fit twice into the room that is left.
// For the others, see rewrite.go.

// reclaimer does that.
type reclaimer struct {
	compactor
	store *Store
	space *space
}

// run returns when ctx ends, which only the disk's closing or failure may do.
func (r reclaimer) run(ctx context.Context) {
	for {
		select {
		case <-r.space.short:
		case <-ctx.Done():
			return
		}
		if err := r.reclaim(ctx); ctx.Err() == nil {
			r.space.failure.failStore(err)
		}
	}
}

// reclaim compacts the piles of level 0 in which much is deleted.
func (r reclaimer) reclaim(ctx context.Context) error {
	levels, err := r.db.SSTables()
	if err != nil {
		return err
	}
	for _, pile := range pilesOf(levels[0]) {
		if err := r.reclaimPile(ctx, pile, levels[1:]); err != nil || ctx.Err() != nil {
			return err
		}
	}
	return nil
}

func (r reclaimer) reclaimPile(ctx context.Context, pile tables, lower [][]pebble.SSTableInfo) error {
	dead, live, err := r.sortOut(pile)
	if err != nil || dead.size() < r.space.buffer/8 || r.seenBySnapshot(pile) {
		return err
	}
	// To compact one key of a pile is to merge all of the pile with the next level that has tables. Below
	// that, each step takes only the table over that key, and those that lie under it.
	key := dead[0].Smallest.UserKey
	part := Span{Start: key, End: append(bytes.Clone(key), 0)}
	written, taken := live.size(), pile.widen(part)
	narrow := part
	for _, level := range lower {
		if len(level) == 0 {
			continue
		}
		if _, live, err = r.sortOut(tables(level).overlapping(taken)); err != nil {
			return err
		}
		written += live.size()
		narrow = tables(level).overlapping(narrow).widen(narrow)
		taken = narrow
	}
	if usage, err := r.space.spare(); err != nil || written > usage.AvailBytes/2 {
		return nil
	}
	return r.compact(ctx, part)
}

// seenBySnapshot reports whether a snapshot is older than some deletion in the pile. Compaction would keep its rows.
func (r reclaimer) seenBySnapshot(pile tables) bool {
	open := r.db.Metrics().Snapshots
	return open.Count > 0 && slices.ContainsFunc(pile, func(t pebble.SSTableInfo) bool { return open.EarliestSeqNum <= t.LargestSeqNum })
}

// sortOut tells the tables in whose span the store has no row left from the others.
func (r reclaimer) sortOut(all tables) (dead, live tables, _ error) {
	for _, t := range all {
		it, err := r.store.NewIter(spanOf(t))
		if err != nil {
			return nil, nil, err
		}
		if it.First() {
			live = append(live, t)
		} else {
			dead = append(dead, t)
		}
		if err := it.Close(); err != nil {
			return nil, nil, err
		}
	}
	return dead, live, nil
}

// tables is some of the tree's files.
type tables []pebble.SSTableInfo

// pilesOf divides level 0 into groups of tables that overlap, directly or by way of others.
func pilesOf(level tables) (piles []tables) {
	slices.SortFunc(level, func(a, b pebble.SSTableInfo) int { return bytes.Compare(a.Smallest.UserKey, b.Smallest.UserKey) })
	var last Span
	first := 0 // of the last pile's tables
	for i, t := range level {
		if s := spanOf(t); len(piles) > 0 && overlap(s, last) {
			piles[len(piles)-1], last = level[first:i+1:i+1], cover(last, s)
		} else {
			piles, first, last = append(piles, level[i:i+1:i+1]), i, s
		}
	}
	return piles
}

func (ts tables) size() (bytes uint64) {
	for _, t := range ts {
		bytes += t.Size
	}
	return bytes
}

// widen returns the least span that has s and all the tables.
func (ts tables) widen(s Span) Span {
	for _, t := range ts {
		s = cover(s, spanOf(t))
	}
	return s
}

func (ts tables) overlapping(s Span) tables {
	return slices.DeleteFunc(slices.Clone(ts), func(t pebble.SSTableInfo) bool { return !overlap(spanOf(t), s) })
}

func spanOf(t pebble.SSTableInfo) Span {
	if t.Largest.IsExclusiveSentinel() {
		return Span{Start: t.Smallest.UserKey, End: t.Largest.UserKey}
	}
	return Span{Start: t.Smallest.UserKey, End: append(bytes.Clone(t.Largest.UserKey), 0)}
}

// overlap and cover are for spans that have an End.
func overlap(s, o Span) bool {
	return bytes.Compare(s.Start, o.End) < 0 && bytes.Compare(o.Start, s.End) < 0
}

func cover(s, o Span) Span {
	return Span{Start: slices.MinFunc([][]byte{s.Start, o.Start}, bytes.Compare), End: slices.MaxFunc([][]byte{s.End, o.End}, bytes.Compare)}
}
