package disk

import (
	"bytes"
	"iter"
	"maps"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/storage/memtable"
	"github.com/keelhaul/keelhaul/internal/storage/wal"
)

// A spill is the entries that one flush copies from the log to the tree: those that are live as its window is
// frozen, and lie before the start of replay that the window records. They never enter the memtable, where the log of an
// absent replica would take as much room as all other rows. And one that is truncated before the flush is not copied at all.
//
// They are the latest writes of their rows in that window. Whatever replaces or deletes one during the flush
// is in the next window or in the index, and so hides it in the tree. Until the tree has them, they are read from the log.
type spill struct {
	store   *Store
	before  wal.Position
	entries map[ident.Shard][]loggedEntry // by index
	bytes   int64
}

// upTo returns a shard's logged entries up to the last that lies before a position, and their size.
func (e *shardEntries) upTo(p wal.Position) (_ []loggedEntry, bytes uint64) {
	end, bytes := len(e.logged), e.bytes
	for ; end > 0 && !e.logged[end-1].at.Before(p); end-- {
		bytes -= uint64(e.logged[end-1].size)
	}
	return e.logged[:end], bytes
}

// pass comes before the start of replay is moved to a position.
func (x *entryIndex) pass(to wal.Position) {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.passed = to
	x.countDue()
}

// countDue needs x.mu.
func (x *entryIndex) countDue() {
	var due uint64
	for _, e := range x.shards {
		_, bytes := e.upTo(x.passed)
		due += bytes
	}
	x.due.Store(due)
}

// freeze ends the active window, and chooses the entries that go with it. No write of entries comes in between.
func (s *Store) freeze() (*memtable.Window, *spill) {
	x := s.entries
	x.writing <- struct{}{}
	defer func() { <-x.writing }()
	w := s.recent.Freeze(func(b *memtable.Batch) {
		if reach := s.commits.reached(); reach.Segment != 0 {
			b.Add(memtable.Set, reachKey, encodePosition(reach))
		}
	})
	x.mu.Lock()
	defer x.mu.Unlock()
	sp := &spill{store: s, before: x.passed, entries: map[ident.Shard][]loggedEntry{}}
	for shard, e := range x.shards {
		if old, bytes := e.upTo(sp.before); len(old) > 0 {
			sp.entries[shard], sp.bytes = slices.Clone(old), sp.bytes+int64(bytes)
			e.treeEnd = max(e.treeEnd, old[len(old)-1].index+1) // so their deletion from now on reaches the tree
		}
	}
	return w, sp
}

// all yields the entries in the order of their keys.
func (sp *spill) all() iter.Seq2[ident.Shard, loggedEntry] {
	return func(yield func(ident.Shard, loggedEntry) bool) {
		for _, shard := range slices.Sorted(maps.Keys(sp.entries)) {
			for _, l := range sp.entries[shard] {
				if !yield(shard, l) {
					return
				}
			}
		}
	}
}

// over yields a window's rows of [KindLog] with the entries among them, in order. It ends early if it has set *err.
func (sp *spill) over(w *memtable.Window, err *error) iter.Seq[memtable.Row] {
	return func(yield func(memtable.Row) bool) {
		rows := slices.Collect(w.Rows(KindLog)) // large entries, so few
		r := sp.store.Entries(0)
		defer r.Close()
		for shard, l := range sp.all() {
			entry := memtable.Row{Key: entryKey(shard, l.index)}
			for ; len(rows) > 0 && bytes.Compare(rows[0].Key, entry.Key) <= 0; rows = rows[1:] {
				if !bytes.Equal(rows[0].Key, entry.Key) && !yield(rows[0]) {
					return
				}
			}
			r.shard = shard
			if entry.Value, *err = r.readLogged(l); *err != nil || !yield(entry) {
				return
			}
		}
		slices.Values(rows)(yield)
	}
}

// done follows the window's retirement, for until then its deleted spans hide the tree's rows. From now on the entries are read there.
func (sp *spill) done() {
	x := sp.store.entries
	for shard, l := range sp.all() {
		x.mu.Lock()
		e := x.of(shard)
		if i, found := e.find(l.index); found && e.logged[i] == l { // or it was replaced or deleted meanwhile
			e.forget(l.index, l.index+1)
		}
		x.mu.Unlock()
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	x.countDue()
	x.firstRead.Store(sp.before.Segment)
}
