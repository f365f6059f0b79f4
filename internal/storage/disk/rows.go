package disk

import (
	"bytes"
	"io"
	"iter"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/internal/storage/wal"
)

// This file is all that other packages see of the store: an ordered map of rows. Only this
// package knows that it is Pebble, and imports_test.go keeps it so. An Iterator is
// Pebble's own value under another name, so it costs no allocation and no indirect call.

// ErrNotFound is what [Reader.Get] says of a row that does not exist.
var ErrNotFound = pebble.ErrNotFound

// Span is the keys from Start up to, but not including, End. A nil End is no limit.
type Span struct{ Start, End []byte }

// Contains reports whether the key is in the span.
func (s Span) Contains(key []byte) bool {
	return bytes.Compare(s.Start, key) <= 0 && (s.End == nil || bytes.Compare(key, s.End) < 0)
}

// Reader reads rows.
type Reader interface {
	// Get returns a row's value, which is valid until the closer is closed.
	Get(key []byte) ([]byte, io.Closer, error)
	// NewIter returns an iterator over a span as it is now. It is at no row yet.
	NewIter(Span) (*Iterator, error)
}

// Get implements [Reader].
func (s *Store) Get(key []byte) ([]byte, io.Closer, error) { return s.tree.Get(key) }

// NewIter implements [Reader].
func (s *Store) NewIter(span Span) (*Iterator, error) {
	it, err := s.tree.NewIter(span)
	return (*Iterator)(it), err
}

// Store is a [Reader] of the latest rows, and the way to write them. It also holds the
// entries of Raft's logs, which are no rows: see entries.go.
type Store struct {
	tree     *tree
	segments wal.Folder
	log      *wal.Log // nil if writes need not last
	entries  *entryIndex
	commits  underWay
	brake    func() // if set, new entries wait for it
}

func newStore(t *tree, segments wal.Folder) *Store {
	return &Store{
		tree: t, segments: segments,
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
	t, err := openTree(db, files, "")
	return newStore(t, wal.Folder{}), t, err
}

// NewBatch returns an empty batch, which the caller closes.
func (s *Store) NewBatch() *Batch { return &Batch{store: s, rows: s.tree.db.NewBatch()} }

// NewSnapshot returns the rows as they are now. The store keeps them all until it is closed.
func (s *Store) NewSnapshot() *Snapshot { return &Snapshot{s.tree.snapshot()} }

// Stats is what a store has cost since it was opened.
type Stats struct {
	Logged             uint64 // bytes written to the log
	Flushed, Compacted uint64 // bytes written to tables
	Size               uint64 // bytes in tables
	Compacting         bool
}

// Stats is too slow for a hot path.
func (s *Store) Stats() Stats {
	m := s.tree.db.Metrics()
	var st Stats
	for _, level := range m.Levels {
		st.Flushed += level.TableBytesFlushed
		st.Compacted += level.TableBytesCompacted
	}
	if s.log != nil {
		st.Logged = s.log.Written()
	}
	st.Size, st.Compacting = m.Table.Local.LiveSize, m.Compact.NumInProgress > 0
	return st
}

// Snapshot is a [Reader] of the rows as they were at one moment.
type Snapshot struct{ tree treeReader }

// Get implements [Reader].
func (s *Snapshot) Get(key []byte) ([]byte, io.Closer, error) { return s.tree.Get(key) }

// NewIter implements [Reader].
func (s *Snapshot) NewIter(span Span) (*Iterator, error) {
	it, err := s.tree.NewIter(span)
	return (*Iterator)(it), err
}

// Close lets the store drop the rows that have been replaced since.
func (s *Snapshot) Close() { _ = s.tree.Close() } // always nil

// Batch is writes that land together or not at all, in their order. It copies what it is given.
type Batch struct {
	store   *Store
	rows    *pebble.Batch
	entries []entryWrite
}

// Only a batch with an index returns errors for its writes, and these have none.

// Set adds or replaces a row.
func (b *Batch) Set(key, value []byte) { _ = b.rows.Set(key, value, nil) }

// Delete removes a row, if it exists.
func (b *Batch) Delete(key []byte) { _ = b.rows.Delete(key, nil) }

// DeleteSpan removes all rows of a span, at a cost that does not depend on their number.
func (b *Batch) DeleteSpan(s Span) { _ = b.rows.DeleteRange(s.Start, s.End, nil) }

// Len is the size of the batch's rows in bytes.
func (b *Batch) Len() int { return b.rows.Len() }

// Empty reports whether the batch has no writes.
func (b *Batch) Empty() bool { return b.rows.Empty() && len(b.entries) == 0 }

// Writes yields the key of each write and nil, or the start of a span and its end.
func (b *Batch) Writes() iter.Seq2[[]byte, []byte] {
	return func(yield func(key, end []byte) bool) {
		for r := b.rows.Reader(); ; {
			kind, key, end, ok, _ := r.Next()
			if kind != pebble.InternalKeyKindRangeDelete {
				end = nil
			}
			if !ok || !yield(key, end) {
				return
			}
		}
	}
}

// Reset makes the batch empty again.
func (b *Batch) Reset() {
	b.rows.Reset()
	b.entries = nil
}

// Commit shows the writes to readers. It does not make them durable: see [Disk.Sync].
func (b *Batch) Commit() error {
	if b.Empty() {
		return nil
	}
	_, err := b.store.commit(b)
	return err
}

// Close releases the batch, committed or not.
func (b *Batch) Close() error { return b.rows.Close() }

// Iterator moves among the rows of a span, in the order of their keys. Each move reports
// whether it ended on a row. If not, there is none or a read failed, which Close tells apart.
type Iterator pebble.Iterator

func (it *Iterator) raw() *pebble.Iterator { return (*pebble.Iterator)(it) }

// Steps is how many rows it has passed going forward, with the deleted and replaced ones that the store still has.
func (it *Iterator) Steps() int { return it.raw().Stats().ForwardStepCount[pebble.InternalIterCall] }

// First moves to the first row.
func (it *Iterator) First() bool { return it.raw().First() }

// Last moves to the last row.
func (it *Iterator) Last() bool { return it.raw().Last() }

// Next moves to the next row.
func (it *Iterator) Next() bool { return it.raw().Next() }

// NextPrefix is Next, but skips a row's old versions in one step. It is for rows that are often written.
func (it *Iterator) NextPrefix() bool { return it.raw().NextPrefix() }

// Prev moves to the previous row.
func (it *Iterator) Prev() bool { return it.raw().Prev() }

// SeekGE moves to the first row whose key is at least that one. It clears [Iterator.Error].
func (it *Iterator) SeekGE(key []byte) bool { return it.raw().SeekGE(key) }

// Valid reports whether the last move ended on a row.
func (it *Iterator) Valid() bool { return it.raw().Valid() }

// Key is the row's key. It is valid until the next move.
func (it *Iterator) Key() []byte { return it.raw().Key() }

// Value is the row's value. It is valid until the next move.
func (it *Iterator) Value() ([]byte, error) { return it.raw().ValueAndErr() }

// Error says why the last move failed, if it did.
func (it *Iterator) Error() error { return it.raw().Error() }

// Close releases the iterator, and returns [Iterator.Error].
func (it *Iterator) Close() error { return it.raw().Close() }
