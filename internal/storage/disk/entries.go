package disk

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/limits"
	"github.com/keelhaul/keelhaul/internal/storage/memtable"
	"github.com/keelhaul/keelhaul/internal/storage/wal"
)

// Raft's entries are half of all that a node writes, and nearly all are deleted within a second,
// unread. So they are not put in the tree. They stay where their batch was logged, and an index
// in memory says where that is.
//
// An entry that outlives its segment, because its group is idle or a replica lags, is spilled:
// copied to the tree, as a row of [KindLog]: see [spill]. So no group ever keeps the log from
// being recycled, and the index never covers more than the log.

const (
	// largeEntry is the size above which an entry goes into the tree at once. Its writer has
	// set memory aside for it, and whoever spilled it later would have none.
	largeEntry = 2 * limits.EntryFull
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func entryKey(shard ident.Shard, index uint64) []byte {
	key := binary.BigEndian.AppendUint32(append(make([]byte, 0, 13), KindLog), uint32(shard))
	return binary.BigEndian.AppendUint64(key, index)
}

// EntrySpan is the rows that a shard's spilled entries are. A [Table] that deletes it deletes
// all the shard's entries, because [Disk.Ingest] first spills them.
func EntrySpan(shard ident.Shard) Span {
	return Span{Start: entryKey(shard, 0), End: entryKey(shard, math.MaxUint64)}
}

// entryWrite sets the entry at index to value or, if end is not zero, deletes those from index up to end.
type entryWrite struct {
	shard      ident.Shard
	index, end uint64
	value      []byte
}

// SetEntry adds or replaces an entry of a shard's Raft log. Unlike a row's, its value is not
// copied, and must not change until the batch is closed.
func (b *Batch) SetEntry(shard ident.Shard, index uint64, value []byte) {
	b.entries = append(b.entries, entryWrite{shard: shard, index: index, value: value})
}

// DeleteEntries removes a shard's entries from lo up to, but not including, hi.
func (b *Batch) DeleteEntries(shard ident.Shard, lo, hi uint64) {
	if lo < hi {
		b.entries = append(b.entries, entryWrite{shard: shard, index: lo, end: hi})
	}
}

// loggedEntry says where in the log an entry's value lies.
type loggedEntry struct {
	index     uint64
	at        wal.Position
	size, crc uint32
}

// shardEntries is where one shard's entries are. One that is logged hides any row of its index.
type shardEntries struct {
	logged  []loggedEntry // by index
	bytes   uint64        // of those
	treeEnd uint64        // the tree has none from this index on
}

func (e *shardEntries) find(index uint64) (int, bool) {
	return slices.BinarySearchFunc(e.logged, index, func(l loggedEntry, index uint64) int { return cmp.Compare(l.index, index) })
}

// forget removes the logged entries from lo up to hi.
func (e *shardEntries) forget(lo, hi uint64) {
	i, _ := e.find(lo)
	j, _ := e.find(hi)
	for _, l := range e.logged[i:j] {
		e.bytes -= uint64(l.size)
	}
	if i == 0 {
		e.logged = e.logged[j:]
	} else {
		e.logged = slices.Delete(e.logged, i, j)
	}
}

// entryIndex knows where all entries are.
type entryIndex struct {
	// writing is held from when a write of entries is logged until the tree has it too, so that
	// log, index and tree see all such writes in one order. Its holder may wait for the disk.
	writing chan struct{}
	// quotable is set once records may quote entries: see [Disk.UseVersion].
	quotable atomic.Bool

	mu      sync.Mutex
	shards  map[ident.Shard]*shardEntries
	treeEnd uint64 // of a shard that is not among those

	passed    wal.Position  // the next flush spills the entries before this
	due       atomic.Uint64 // their size, or more if some have been deleted since
	firstRead atomic.Uint64 // no entry is read from an earlier segment
}

func newEntryIndex() *entryIndex {
	return &entryIndex{writing: make(chan struct{}, 1), shards: map[ident.Shard]*shardEntries{}}
}

// of needs x.mu.
func (x *entryIndex) of(shard ident.Shard) *shardEntries {
	e := x.shards[shard]
	if e == nil {
		e = &shardEntries{treeEnd: x.treeEnd}
		x.shards[shard] = e
	}
	return e
}

// load finds the last entry that the tree has of each shard.
func (x *entryIndex) load(tree Reader) error {
	it, err := tree.NewIter(Span{Start: []byte{KindLog}, End: []byte{KindLog + 1}})
	if err != nil {
		return err
	}
	for ok := it.Last(); ok; {
		key := it.Key()
		if len(key) != len(entryKey(0, 0)) {
			return errors.Join(fmt.Errorf("%w: row %x is no entry", ErrCorrupt, key), it.Close())
		}
		shard := ident.Shard(binary.BigEndian.Uint32(key[1:]))
		x.of(shard).treeEnd = binary.BigEndian.Uint64(key[5:]) + 1
		ok = it.SeekLT(entryKey(shard, 0))
	}
	return it.Close()
}

// assumeSpilled takes the place of load for a tree that may be too damaged for it.
func (x *entryIndex) assumeSpilled() { x.treeEnd = math.MaxUint64 }

// note takes in a write whose value was logged at that position, or nowhere if that is zero.
// Whatever the tree must do about it is added to b. Mostly that is nothing, which also spares
// the tree a range deletion for each truncation, and every later read the cost of those.
func (x *entryIndex) note(w entryWrite, at wal.Position, b *Batch) {
	inTree := len(w.value) > largeEntry || at.Segment == 0
	logged := loggedEntry{index: w.index, at: at, size: uint32(len(w.value))}
	switch {
	case w.end != 0:
	case inTree:
		b.rows.Lend(memtable.Write{Op: memtable.Set, Key: entryKey(w.shard, w.index), Value: w.value})
	default:
		logged.crc = crc32.Checksum(w.value, castagnoli)
	}

	x.mu.Lock()
	defer x.mu.Unlock()
	switch e := x.of(w.shard); {
	case w.end != 0:
		e.forget(w.index, w.end)
		if w.index < e.treeEnd {
			b.DeleteSpan(Span{Start: entryKey(w.shard, w.index), End: entryKey(w.shard, w.end)})
			if w.end >= e.treeEnd {
				e.treeEnd = w.index
			}
		}
	case inTree:
		e.forget(w.index, w.index+1)
		e.treeEnd = max(e.treeEnd, w.index+1)
	default:
		e.bytes += uint64(logged.size)
		if i, found := e.find(w.index); found {
			e.bytes -= uint64(e.logged[i].size)
			e.logged[i] = logged
		} else {
			e.logged = slices.Insert(e.logged, i, logged)
		}
	}
}

// unspilled is the size of the entries that lie only in the log.
func (x *entryIndex) unspilled() (bytes uint64) {
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, e := range x.shards {
		bytes += e.bytes
	}
	return bytes
}

// from returns the shard's first logged entry from an index on.
func (x *entryIndex) from(shard ident.Shard, index uint64) (loggedEntry, bool) {
	x.mu.Lock()
	defer x.mu.Unlock()
	e := x.of(shard)
	if i, _ := e.find(index); i < len(e.logged) {
		return e.logged[i], true
	}
	return loggedEntry{}, false
}

// holds reports whether an entry is still where it was.
func (x *entryIndex) holds(shard ident.Shard, l loggedEntry) bool {
	now, ok := x.from(shard, l.index)
	return ok && now == l
}

// EntryReader reads one shard's entries, wherever they are. The values that it gives are the caller's.
type EntryReader struct {
	store *Store
	shard ident.Shard
	log   wal.Reader
}

// Entries returns a reader, which the caller closes.
func (s *Store) Entries(shard ident.Shard) *EntryReader {
	return &EntryReader{store: s, shard: shard, log: wal.Reader{Folder: s.segments}}
}

// Close releases the reader.
func (r *EntryReader) Close() { r.log.Close() }

// Get returns an entry, or [ErrNotFound].
func (r *EntryReader) Get(index uint64) ([]byte, error) {
	for {
		l, ok := r.store.entries.from(r.shard, index)
		if !ok || l.index != index {
			break
		}
		// A failure says nothing if the entry has moved since, for its segment may have been recycled.
		if value, err := r.readLogged(l); err == nil || r.store.entries.holds(r.shard, l) {
			return value, err
		}
	}
	value, closer, err := r.store.Get(entryKey(r.shard, index))
	if err != nil {
		return nil, err
	}
	defer closer.Close()
	return bytes.Clone(value), nil
}

func (r *EntryReader) readLogged(l loggedEntry) ([]byte, error) {
	if log := r.store.log; log != nil {
		if err := log.Sync(l.at); err != nil { // until then it may not be in the file
			return nil, err
		}
	}
	value := make([]byte, l.size)
	err := r.log.ReadAt(value, l.at)
	if err == nil && crc32.Checksum(value, castagnoli) != l.crc {
		err = errors.New("its checksum is wrong")
	}
	if err != nil {
		return nil, classify(fmt.Errorf("entry %d of shard %d, in segment %d of the log: %w", l.index, r.shard, l.at.Segment, err))
	}
	return value, nil
}

// Scan calls visit for the entries from lo on, in order, until it returns false.
// Nothing may write the shard's entries meanwhile.
func (r *EntryReader) Scan(lo uint64, visit func(value []byte) bool) error {
	for more := true; more; {
		next, logged := r.store.entries.from(r.shard, lo)
		if !logged {
			next.index = math.MaxUint64
		}
		if lo < next.index {
			it, err := r.store.NewIter(Span{Start: entryKey(r.shard, lo), End: entryKey(r.shard, next.index)})
			if err != nil {
				return err
			}
			for ok := it.First(); ok && more; ok = more && it.Next() {
				value, err := it.Value()
				if err != nil {
					return errors.Join(err, it.Close())
				}
				more = visit(bytes.Clone(value))
			}
			if err := it.Close(); err != nil || !more || !logged {
				return err
			}
		}
		value, err := r.Get(next.index)
		if err != nil {
			return err
		}
		lo, more = next.index+1, visit(value)
	}
	return nil
}
