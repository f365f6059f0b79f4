package disk

import (
	"bytes"
	"encoding/binary"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/storage/wal"
)

// Every batch is one record of the write-ahead log:
//
//	count:4 (shard:4 index:8 end:8 size:4 value)* rows
//
// The first part is its writes of entries, and rows is the rest, as Pebble encodes a batch.
const countSize, entryHeaderSize = 4, 24

// commit logs a batch and then shows it to readers. It does not wait for an fsync.
//
// Whoever has seen a batch logs later than it. So a crash, which keeps a prefix of the log,
// never keeps a write and loses one that it followed from. Replication rests on this: applied
// rows follow their entry, a truncation follows the applied rows, and a vote in a new shard
// follows its split. Batches that race each other may reach the log and the tree in different
// orders, but nobody lets those write the same row.
func (s *Store) commit(b *Batch) (wal.Position, error) {
	if len(b.entries) > 0 {
		if s.brake != nil {
			s.brake()
		}
		s.entries.writing <- struct{}{}
		defer func() { <-s.entries.writing }()
	}
	if s.log == nil {
		return wal.Position{}, s.apply(b, wal.Position{})
	}
	defer s.commits.begin().Done()
	size := countSize + len(b.rows.Repr())
	for _, w := range b.entries {
		size += entryHeaderSize + len(w.value)
	}
	at := s.log.Append(size, b.encode)
	return at, s.apply(b, at)
}

// apply gives the tree and the index of entries a batch whose record lies at that position.
func (s *Store) apply(b *Batch, at wal.Position) error {
	offset := countSize
	for _, w := range b.entries {
		offset += entryHeaderSize
		s.entries.note(w, at.Add(offset), b)
		offset += len(w.value)
	}
	if at.Segment != 0 {
		_ = b.rows.Merge(reachKey, encodePosition(at), nil)
	}
	return b.commitToTree()
}

// commitToTree leaves the log out. Such a write lasts only if a flush comes before a crash.
func (b *Batch) commitToTree() error { return b.rows.Commit(pebble.NoSync) }

func (b *Batch) encode(record []byte) {
	record = binary.BigEndian.AppendUint32(record[:0], uint32(len(b.entries)))
	for _, w := range b.entries {
		record = binary.BigEndian.AppendUint32(record, uint32(w.shard))
		record = binary.BigEndian.AppendUint64(record, w.index)
		record = binary.BigEndian.AppendUint64(record, w.end)
		record = binary.BigEndian.AppendUint32(record, uint32(len(w.value)))
		record = append(record, w.value...)
	}
	copy(record[len(record):cap(record)], b.rows.Repr())
}

// replay applies a record again. The log has shown that encode wrote it, so it is well formed.
func (s *Store) replay(r wal.Record) error {
	b := s.NewBatch()
	defer b.Close()
	rest := r.Data[countSize:]
	for range binary.BigEndian.Uint32(r.Data) {
		end := entryHeaderSize + binary.BigEndian.Uint32(rest[20:])
		b.entries = append(b.entries, entryWrite{
			shard: ident.Shard(binary.BigEndian.Uint32(rest)),
			index: binary.BigEndian.Uint64(rest[4:]), end: binary.BigEndian.Uint64(rest[12:]),
			value: rest[entryHeaderSize:end],
		})
		rest = rest[end:]
	}
	if err := b.rows.SetRepr(bytes.Clone(rest)); err != nil {
		return err
	}
	return s.apply(b, r.At)
}

// underWay counts the commits that may be in the log and not yet in the tree.
type underWay struct {
	mu      sync.Mutex
	current *sync.WaitGroup
}

func (u *underWay) begin() *sync.WaitGroup {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.current.Add(1)
	return u.current
}

// await returns once those that have begun are done. It holds up no others. Calls must not overlap.
func (u *underWay) await() {
	u.mu.Lock()
	begun := u.current
	u.current = new(sync.WaitGroup)
	u.mu.Unlock()
	begun.Wait()
}
