package journal

import (
	"container/list"
	"sync"
	"sync/atomic"

	"github.com/google/btree"
)

// idFilter says for certain, and without a read, that a busy actor's id is new. It takes
// over from [names] when an actor outgrows those.
//
// An actor may have a hundred million ids, which no host could read when it takes over, or
// keep in memory. So this is a cache. It holds a small Bloom filter for each of some ranges
// of an actor's ids, in the order of the store, and says nothing of ids outside them. A
// range is read where ids are being asked for ([Actor.learn]), and goes when its filter is
// full or memory is short. Ids that count up keep to one range, however many came before.
// Random ids need them all, and ask the store for whatever share of them does not fit.
//
// The invariant: a range has every id between its bounds that is saved, or that this session
// has put in a turn. So ranges may be dropped at any time, but no id may pass by [idFilter.add].
// No other session can add ids without ending this one.
type idFilter struct {
	bytes atomic.Int64 // changed under mu

	mu     sync.Mutex
	ranges *btree.BTreeG[*idRange] // they do not overlap
	used   list.List               // of the same, the least recently used first
	probe  idRange                 // to search with
}

func newIDFilter() *idFilter {
	return &idFilter{ranges: btree.NewG(16, func(a, b *idRange) bool {
		return a.actor < b.actor || a.actor == b.actor && a.start < b.start
	})}
}

// check says whether an id is in any range and, if so, whether the actor may have it.
func (f *idFilter) check(actor, id string) (covered, mayHave bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	r := f.rangeOf(actor, id)
	if r == nil {
		return false, true
	}
	f.used.MoveToBack(r.usedAt)
	return true, r.mayHave(id)
}

// add notes the id of a turn.
func (f *idFilter) add(actor, id string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	r := f.rangeOf(actor, id)
	if r == nil {
		return
	}
	// A full range is read again when it is next missed: in parts, and without what has expired.
	if r.add(id); r.room <= 0 {
		f.remove(r)
	}
}

// gap is the widest bounds around an id that no range covers.
func (f *idFilter) gap(actor, id string) (gap idBounds) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if below := f.atOrBelow(actor, id); below != nil {
		gap.start = below.end
	}
	f.probe.actor, f.probe.start = actor, id
	f.ranges.AscendGreaterOrEqual(&f.probe, func(above *idRange) bool {
		if above.actor == actor {
			gap.end = above.start
		}
		return false
	})
	return gap
}

// insert adds a range that lies in a gap.
func (f *idFilter) insert(r *idRange) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.ranges.ReplaceOrInsert(r)
	r.usedAt = f.used.PushBack(r)
	f.bytes.Add(r.bytes)
}

// trim drops the least recently used ranges until the rest fit, and returns their size.
func (f *idFilter) trim(budget int64) (bytes int64) {
	if f.bytes.Load() > budget {
		f.mu.Lock()
		defer f.mu.Unlock()
		for f.bytes.Load() > budget {
			f.remove(f.used.Front().Value.(*idRange))
		}
	}
	return f.bytes.Load()
}

// TrimFilter makes the filter of busy actors' ids take at most so many bytes, and returns what it does take.
func (s *Session) TrimFilter(budget int64) (bytes int64) { return s.ids.trim(budget) }

// The rest is for callers that hold the lock.

func (f *idFilter) remove(r *idRange) {
	f.ranges.Delete(r)
	f.used.Remove(r.usedAt)
	f.bytes.Add(-r.bytes)
}

func (f *idFilter) rangeOf(actor, id string) *idRange {
	if r := f.atOrBelow(actor, id); r != nil && r.contains(id) {
		return r
	}
	return nil
}

// atOrBelow is the last of an actor's ranges that does not start above id.
func (f *idFilter) atOrBelow(actor, id string) (found *idRange) {
	f.probe.actor, f.probe.start = actor, id
	f.ranges.DescendLessOrEqual(&f.probe, func(r *idRange) bool {
		if r.actor == actor {
			found = r
		}
		return false
	})
	return found
}
