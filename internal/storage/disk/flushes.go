package disk

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/keelhaul/keelhaul/internal/base/limits"
)

// flushSizes knows how large a row each flush in level 0 may hold, which Pebble does not say. A compaction
// holds a block of each flush that it merges, and a block is as large as its row.
type flushSizes struct {
	largest atomic.Uint64 // write since the last flush ended
	bytes   atomic.Int64  // see [flushSizes.weigh]

	mu      sync.Mutex
	flushes []flushed // oldest first
	carried int64     // what largest was as the last ended
}

// flushed is a flush, by its sequence numbers. A write that came while one ran may be in the next, so it counts for both.
type flushed struct {
	first, last pebble.SeqNum
	largest     int64
}

func (f flushed) isIn(ts tables) bool {
	return slices.ContainsFunc(ts, func(t pebble.SSTableInfo) bool { return t.SmallestSeqNum <= f.last && f.first <= t.LargestSeqNum })
}

func (s *flushSizes) noteFlush(info pebble.TableIngestInfo) {
	if info.Err != nil || len(info.Tables) == 0 {
		return
	}
	f := flushed{first: info.GlobalSeqNum, last: info.GlobalSeqNum + pebble.SeqNum(len(info.Tables)-1)}
	s.mu.Lock()
	defer s.mu.Unlock()
	lately := int64(s.largest.Swap(0))
	f.largest, s.carried = max(lately, s.carried), lately
	s.flushes = append(s.flushes, f)
}

// inherit makes up the flushes that a start finds in level 0. The sequence numbers of two flushes never
// overlap. Nobody knows any more how large their rows are, so each counts as holding one of the largest.
func (s *flushSizes) inherit(db *pebble.DB) error {
	levels, err := db.SSTables()
	if err != nil {
		return err
	}
	slices.SortFunc(levels[0], func(a, b pebble.SSTableInfo) int { return cmp.Compare(a.SmallestSeqNum, b.SmallestSeqNum) })
	var found []flushed
	for _, t := range levels[0] {
		if n := len(found); n > 0 && t.SmallestSeqNum <= found[n-1].last {
			found[n-1].last = max(found[n-1].last, t.LargestSeqNum)
		} else {
			found = append(found, flushed{first: t.SmallestSeqNum, last: t.LargestSeqNum, largest: limits.Output})
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.flushes = found
	return nil
}

// weigh adds up the largest writes of the flushes in each pile that is deeper than tolerated, and keeps the
// greatest sum. It forgets the flushes that have left level 0, and returns the tables that are there.
func (s *flushSizes) weigh(db *pebble.DB, tolerated int) (tables, error) {
	s.mu.Lock()
	known := slices.Clone(s.flushes) // first, so that the list of tables is no older
	s.mu.Unlock()
	levels, err := db.SSTables()
	if err != nil {
		return nil, err
	}
	count := len(known)
	known = slices.DeleteFunc(known, func(f flushed) bool { return !f.isIn(levels[0]) })
	var most int64
	for _, pile := range pilesOf(levels[0]) {
		depth, bytes := 0, int64(0)
		for _, f := range known {
			if f.isIn(pile) {
				depth, bytes = depth+1, bytes+f.largest
			}
		}
		if depth > tolerated {
			most = max(most, bytes)
		}
	}
	s.bytes.Store(most)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.flushes = append(known, s.flushes[count:]...)
	return levels[0], nil
}
