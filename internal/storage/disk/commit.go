package disk

import (
	"encoding/binary"
	"sync"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/storage/wal"
)

// Every batch is one record of the write-ahead log:
//
//	count:4 (shard:4 index:8 end:8 size:4 value)* rows
//
// The first part is its writes of entries, and rows is the rest, as package memtable encodes it.
// The rows that an entry gave are mostly logged in a shorter form: see quote.go.
const countSize, entryHeaderSize = 4, 24

// commit logs a batch and then shows it to readers. It does not wait for an fsync.
//
// Whoever has seen a batch logs later than it. So a crash, which keeps a prefix of the log,
// never keeps a write and loses one that it followed from. Replication rests on this: applied
// rows follow their entry, a truncation follows the applied rows, and a vote in a new shard
// follows its split. Batches that race each other may reach the log and the memtable in different
// orders, but nobody lets those write the same row.
func (s *Store) commit(b *Batch) wal.Position {
	size := countSize + b.Len()
	for _, w := range b.entries {
		size += entryHeaderSize + len(w.value)
	}
	if f := s.flusher; f != nil && int64(size) > f.window/2 {
		defer f.admitLarge()()
	}
	s.admit()
	if len(b.entries) > 0 {
		if s.brake != nil {
			s.brake()
		}
		s.entries.writing <- struct{}{}
		defer func() { <-s.entries.writing }()
	}
	if s.log == nil {
		s.apply(b, wal.Position{})
		return wal.Position{}
	}
	defer s.commits.begin().Done()
	at, logged := b.logQuoting()
	if !logged {
		at = s.log.Append(size, b.encode)
	}
	s.apply(b, at)
	return at
}

// admit waits until the memtable has room.
func (s *Store) admit() {
	if s.flusher != nil {
		s.flusher.admit()
	}
}

// apply gives the memtable and the index of entries a batch whose record lies at that position.
func (s *Store) apply(b *Batch, at wal.Position) {
	offset := countSize
	for _, w := range b.entries {
		offset += entryHeaderSize
		s.entries.note(w, at.Add(offset), b)
		offset += len(w.value)
	}
	s.commits.reach(at)
	b.commitUnlogged()
}

// commitUnlogged leaves the log out. Such a write lasts only if a flush comes before a crash.
func (b *Batch) commitUnlogged() { b.store.recent.Apply(b.rows) }

func (b *Batch) encode(record []byte) {
	record = binary.BigEndian.AppendUint32(record[:0], uint32(len(b.entries)))
	for _, w := range b.entries {
		record = binary.BigEndian.AppendUint32(record, uint32(w.shard))
		record = binary.BigEndian.AppendUint64(record, w.index)
		record = binary.BigEndian.AppendUint64(record, w.end)
		record = binary.BigEndian.AppendUint32(record, uint32(len(w.value)))
		record = append(record, w.value...)
	}
	copy(record[len(record):cap(record)], b.rows.Bytes())
}

// replay applies a record again. The log has shown that encode wrote it, so it is well formed.
// The reader is for the entry that it may quote.
func (s *Store) replay(r wal.Record, log *wal.Reader) (err error) {
	b := s.NewBatch()
	defer b.Close()
	var rows []byte
	if r.Data[0] != quotingRecord {
		rows = b.decodeEntries(r.Data)
	} else if rows, err = unquote(r, log); err != nil {
		return err
	}
	b.rows.Load(rows)
	s.apply(b, r.At)
	return nil
}

func (b *Batch) decodeEntries(record []byte) (rows []byte) {
	rest := record[countSize:]
	for range binary.BigEndian.Uint32(record) {
		end := entryHeaderSize + binary.BigEndian.Uint32(rest[20:])
		b.entries = append(b.entries, entryWrite{
			shard: ident.Shard(binary.BigEndian.Uint32(rest)),
			index: binary.BigEndian.Uint64(rest[4:]), end: binary.BigEndian.Uint64(rest[12:]),
			value: rest[entryHeaderSize:end],
		})
		rest = rest[end:]
	}
	return rest
}

// underWay counts the commits that may be in the log and not yet in the memtable.
type underWay struct {
	mu      sync.Mutex
	current *sync.WaitGroup
	last    wal.Position
}

// reach comes before the memtable gets the record at that position.
func (u *underWay) reach(at wal.Position) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.last.Before(at) {
		u.last = at
	}
}

// reached is a record after which neither the memtable nor the tree has any.
func (u *underWay) reached() wal.Position {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.last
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
