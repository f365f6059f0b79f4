package disk

import (
	"iter"
	"sync"

	"github.com/keelhaul/keelhaul/internal/storage/memtable"
)

// Batch is writes that land together or not at all, in their order. It copies what it is given.
type Batch struct {
	store   *Store
	rows    *memtable.Batch
	entries []entryWrite
	quotes  *quotes // nil unless the rows may quote an entry
	last    int     // where in the rows the last Set or Delete begins
}

// maxSpareBatch is the size of the largest whose memory is used again.
const maxSpareBatch = 1 << 20

var spareBatches = sync.Pool{New: func() any { return new(memtable.Batch) }}

// NewBatch returns an empty batch, which the caller closes.
func (s *Store) NewBatch() *Batch {
	return &Batch{store: s, rows: spareBatches.Get().(*memtable.Batch)}
}

// Set adds or replaces a row.
func (b *Batch) Set(key, value []byte) {
	b.last = b.Len()
	b.rows.Add(memtable.Set, key, value)
}

// Delete removes a row, if it exists.
func (b *Batch) Delete(key []byte) {
	b.last = b.Len()
	b.rows.Add(memtable.Delete, key, nil)
}

// DeleteSpan removes all rows of a span, at a cost that does not depend on their number.
func (b *Batch) DeleteSpan(s Span) { b.rows.Add(memtable.DeleteSpan, s.Start, s.End) }

// Len is the size of the batch's rows in bytes.
func (b *Batch) Len() int { return len(b.rows.Bytes()) }

// Empty reports whether the batch has no writes.
func (b *Batch) Empty() bool { return b.rows.Empty() && len(b.entries) == 0 }

// Writes yields the key of each write and nil, or the start of a span and its end.
func (b *Batch) Writes() iter.Seq2[[]byte, []byte] {
	return func(yield func(key, end []byte) bool) {
		for w := range b.rows.Writes() {
			if w.Op != memtable.DeleteSpan {
				w.Value = nil
			}
			if !yield(w.Key, w.Value) {
				return
			}
		}
	}
}

// Reset makes the batch empty again.
func (b *Batch) Reset() {
	b.rows.Reset()
	b.quotes.release()
	b.entries, b.quotes, b.last = nil, nil, 0
}

// Commit shows the writes to readers. It does not make them durable: see [Disk.Sync].
func (b *Batch) Commit() error {
	if !b.Empty() {
		b.store.commit(b)
	}
	return nil
}

// Close releases the batch, committed or not.
func (b *Batch) Close() error {
	if b.rows != nil && cap(b.rows.Bytes()) <= maxSpareBatch {
		b.rows.Reset()
		spareBatches.Put(b.rows)
	}
	b.quotes.release()
	b.rows, b.quotes = nil, nil
	return nil
}
