package disk

import (
	"io"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/internal/storage/memtable"
	"github.com/keelhaul/keelhaul/internal/storage/runs"
	"github.com/keelhaul/keelhaul/internal/storage/wal"
)

// This file and batch.go are all that other packages see of the store: an ordered map of rows. The latest
// writes are in a memtable, on top of a tree. Only this package knows that the tree is Pebble, and test/layout keeps it so.

// ErrNotFound is what [Reader.Get] says of a row that does not exist.
var ErrNotFound = pebble.ErrNotFound

type (
	// Span is a range of keys.
	Span = memtable.Span
	// Iterator moves among the rows of a span.
	Iterator = memtable.Iterator
)

// Reader reads rows.
type Reader interface {
	// Get returns a row's value, which is valid until the closer is closed.
	Get(key []byte) ([]byte, io.Closer, error)
	// NewIter returns an iterator over a span as it is now. It is at no row yet.
	NewIter(Span) (*Iterator, error)
}

// Store is a [Reader] of the latest rows, and the way to write them. It also holds the
// entries of Raft's logs, which are no rows: see entries.go.
type Store struct {
	Holders Holders

	recent   *memtable.Table
	tree     *tree
	flusher  *flusher // nil if all writes stay in memory
	segments wal.Folder
	log      *wal.Log // nil if writes need not last
	entries  *entryIndex
	commits  underWay
	attached attached
	brake    func() // if set, new entries wait for it
}

func newStore(t *tree, segments wal.Folder, window int64) *Store {
	return &Store{
		recent: memtable.New(window), tree: t, segments: segments,
		entries: newEntryIndex(), commits: underWay{current: new(sync.WaitGroup)},
	}
}

// NewMemoryStore makes a store that belongs to no disk, for a test of rows alone. The caller closes it.
func NewMemoryStore() (*Store, io.Closer, error) {
	files := vfs.NewMem()
	db, err := pebble.Open("", &pebble.Options{FS: files, Logger: quietLogger{}})
	if err != nil {
		return nil, nil, err
	}
	t, err := openTree(db, runs.Config{FS: files}, nil)
	return newStore(t, wal.Folder{}, 0), t, err
}

// Get implements [Reader].
func (s *Store) Get(key []byte) ([]byte, io.Closer, error) { return s.get(key, runs.AtOnce) }

// get calls wait before it may read a file.
func (s *Store) get(key []byte, wait func()) ([]byte, io.Closer, error) {
	value, closer, known := s.recent.Get(key)
	switch {
	case closer != nil:
		return value, closer, nil
	case known:
		return nil, nil, ErrNotFound
	}
	return s.tree.get(key, wait)
}

// NewIter implements [Reader].
func (s *Store) NewIter(span Span) (*Iterator, error) {
	for {
		view := s.recent.View()
		base, err := s.tree.NewIter(span)
		if err != nil {
			view.Close()
			return nil, err
		}
		it := view.NewIter(span, base)
		if !view.Outdated() {
			return it, nil
		}
		_ = it.Close() // it has read nothing
	}
}

// Stats is what a store has cost since it was opened.
type Stats struct {
	Logged             uint64 // bytes written to the log, with those that quotes have saved
	Flushed, Compacted uint64 // bytes written to tables
	Size               uint64 // bytes in tables
	Compacting         bool
}

// Stats is too slow for a hot path.
func (s *Store) Stats() Stats {
	m := s.tree.db.Metrics()
	var st Stats
	for _, level := range m.Levels {
		st.Compacted += level.TableBytesCompacted
	}
	if s.flusher != nil {
		st.Flushed = s.flusher.written.Load()
	}
	if s.log != nil {
		st.Logged = s.log.Written()
	}
	st.Size, st.Compacting = m.Table.Local.LiveSize, m.Compact.NumInProgress > 0
	view := s.tree.runs.View()
	defer view.Release()
	added, rewritten := s.tree.runs.Written()
	st.Flushed, st.Compacted, st.Size = st.Flushed+uint64(added), st.Compacted+uint64(rewritten), st.Size+uint64(view.Size())
	return st
}
