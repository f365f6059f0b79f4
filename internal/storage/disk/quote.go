package disk

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math"
	"sync"
	"unsafe"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/storage/wal"
	"github.com/keelhaul/keelhaul/internal/values/delta"
)

// The rows that an entry gives are mostly pieces of that entry, which the log has already. So their record
// quotes those pieces, and does not repeat them:
//
//	0xff checksum:4 offset:uvarint size:uvarint delta
//
// Offset and size say where in the same segment the entry lies, the delta makes the rows from it, and the checksum
// is of those rows. No other record begins with 0xff, since none has so many entries.
//
// A replay gets the very batch that was committed, in its place among the others, so a crash keeps a prefix of all
// writes as before. Where the log could not be sure of that, the rows are logged in full: see [wal.Reference].
const quotingRecord = 0xff

const (
	// minQuote is the shortest piece that is longer than a quote of it.
	minQuote = 6
	// quoteReach is how far after the last piece, or the start of its write, a piece is looked for.
	quoteReach = 48
	// maxQuotingRest bounds the bytes that a record does not quote, since they are copied once more.
	maxQuotingRest = maxSpareBatch
)

// quotes are the pieces that a batch's rows have in common with an entry.
type quotes struct {
	shard ident.Shard
	index uint64
	// The entry's value is these two, and only the second is quoted.
	header, data []byte

	pieces []piece // in the order of the rows
	end    int     // in the rows, of the last piece
	bytes  int     // of all pieces
	record []byte
}

// piece is so many bytes that are both at an offset in the rows, and at one in the entry's data.
type piece struct{ inRows, inData, size int }

var spareQuotes = sync.Pool{New: func() any { return new(quotes) }}

func (q *quotes) release() {
	if q != nil {
		*q = quotes{header: q.header[:0], pieces: q.pieces[:0], record: q.record[:0]}
		spareQuotes.Put(q)
	}
}

// Applies says that the batch's rows come of an entry, whose value as given to [Batch.SetEntry] was header and then
// data. That must not change until the batch is closed. It lets [Batch.Quote] make the log shorter, and changes nothing else.
func (b *Batch) Applies(shard ident.Shard, index uint64, header, data []byte) {
	if b.quotes == nil && b.store.entries.quotable.Load() {
		q := spareQuotes.Get().(*quotes)
		q.shard, q.index, q.header, q.data = shard, index, append(q.header, header...), data
		b.quotes = q
	}
}

// Quote names parts of the last Set or Delete that may be slices of the entry's data, in the order that they have
// in its key and value. It is only a hint: a part that is no such slice, or is not there, is passed over.
func (b *Batch) Quote(parts ...[]byte) {
	q := b.quotes
	if q == nil {
		return
	}
	rows := b.rows.Bytes()
	for _, part := range parts {
		inData, ok := offsetIn(q.data, part)
		if !ok || len(part) < minQuote {
			continue
		}
		from := max(q.end, b.last)
		if i := bytes.Index(rows[from:min(from+quoteReach+len(part), len(rows))], part); i >= 0 {
			q.pieces = append(q.pieces, piece{from + i, inData, len(part)})
			q.end, q.bytes = from+i+len(part), q.bytes+len(part)
		}
	}
}

// offsetIn says where in whole a part begins, if it is a slice of that very memory.
func offsetIn(whole, part []byte) (offset int, ok bool) {
	at := uintptr(unsafe.Pointer(unsafe.SliceData(part))) - uintptr(unsafe.Pointer(unsafe.SliceData(whole)))
	return int(at), at <= uintptr(len(whole)) && len(part) <= len(whole)-int(at)
}

// logQuoting logs the batch with its quotes, if it has any and may.
func (b *Batch) logQuoting() (_ wal.Position, logged bool) {
	q, rows := b.quotes, b.rows.Bytes()
	if q == nil || q.bytes == 0 || len(rows)-q.bytes > maxQuotingRest || len(b.entries) > 0 {
		return wal.Position{}, false
	}
	entry, ok := b.store.entries.from(q.shard, q.index)
	if !ok || !q.areOf(entry) {
		return wal.Position{}, false
	}
	q.encode(entry, rows)
	ref := wal.Reference{To: entry.at, Saves: countSize + len(rows) - len(q.record)}
	if ref.Saves <= 0 {
		return wal.Position{}, false
	}
	return b.store.log.AppendReferring(ref, len(q.record), func(record []byte) { copy(record, q.record) })
}

// areOf reports whether the log has the bytes that the pieces were taken from.
func (q *quotes) areOf(entry loggedEntry) bool {
	return entry.index == q.index && int(entry.size) == len(q.header)+len(q.data) &&
		entry.crc == crc32.Update(crc32.Checksum(q.header, castagnoli), castagnoli, q.data)
}

func (q *quotes) encode(entry loggedEntry, rows []byte) {
	record := binary.BigEndian.AppendUint32(append(q.record[:0], quotingRecord), crc32.Checksum(rows, castagnoli))
	record = binary.AppendUvarint(binary.AppendUvarint(record, uint64(entry.at.Offset)), uint64(entry.size))
	end := 0
	for _, p := range q.pieces {
		record = delta.AppendStep(record, rows[end:p.inRows], len(q.header)+p.inData, p.size)
		end = p.inRows + p.size
	}
	q.record = delta.AppendStep(record, rows[end:], 0, 0)
}

// unquote gives the rows of a record that quotes. The replay has found the entry's frame genuine, but
// this reads it again. So the checksum is for a disk that answers differently the second time.
func unquote(r wal.Record, log *wal.Reader) ([]byte, error) {
	checksum, rest := binary.BigEndian.Uint32(r.Data[1:]), r.Data[5:]
	offset, n := binary.Uvarint(rest)
	size, m := binary.Uvarint(rest[n:])
	entry := make([]byte, size)
	if err := log.ReadAt(entry, wal.Position{Segment: r.At.Segment, Offset: int64(offset)}); err != nil {
		return nil, err
	}
	rows, err := delta.Apply(entry, rest[n+m:], math.MaxInt32)
	if err != nil || crc32.Checksum(rows, castagnoli) != checksum {
		return nil, fmt.Errorf("%w: the rows at byte %d of segment %d do not fit the entry that they quote",
			wal.ErrDamaged, r.At.Offset, r.At.Segment)
	}
	return rows, nil
}
