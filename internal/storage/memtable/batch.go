package memtable

import (
	"encoding/binary"
	"iter"
	"slices"
)

// An Op is what a write does. The values, and a batch's encoding, are part of the log's format:
//
//	unused:8 count:4 (op:1 size:uvarint key [size:uvarint value])*
type Op byte

// The value of a DeleteSpan is the span's end.
const (
	Delete     Op = 0
	Set        Op = 1
	DeleteSpan Op = 15
)

const countAt, batchHeader = 8, 12

// A Write is one of a batch's.
type Write struct {
	Op         Op
	Key, Value []byte
}

// Batch is writes that are applied together, in their order. The zero value is empty.
type Batch struct {
	data  []byte
	count uint32
	lent  []lentWrite

	kinds   [4]uint64 // a bit for each that it writes
	sliced  uint64    // and for each stripe but the last
	deletes bool      // a span

	// Scratch for [Table.Apply].
	views []uint32
	ahead lookahead
}

// A lentWrite comes before what data has from that offset on.
type lentWrite struct {
	Write
	at int
}

// Lend adds a write without copying it, and leaves it out of [Batch.Bytes]. So it is for a
// batch that has been logged already. The write must not change until the batch is applied.
func (b *Batch) Lend(w Write) {
	b.lent = append(b.lent, lentWrite{w, len(b.Bytes())})
	b.note(w.Op, w.Key)
}

// Add copies a write into the batch.
func (b *Batch) Add(op Op, key, value []byte) {
	data := slices.Grow(b.Bytes(), 1+2*binary.MaxVarintLen32+len(key)+len(value))
	data = append(binary.AppendUvarint(append(data, byte(op)), uint64(len(key))), key...)
	if op != Delete {
		data = append(binary.AppendUvarint(data, uint64(len(value))), value...)
	}
	b.data = data
	b.note(op, key)
	binary.LittleEndian.PutUint32(data[countAt:], b.count-uint32(len(b.lent)))
}

func (b *Batch) note(op Op, key []byte) {
	p := partOf(key)
	b.count++
	b.kinds[p.kind()/64] |= 1 << (p.kind() % 64)
	b.sliced |= 1 << p.stripe() // which is zero for the last
	b.deletes = b.deletes || op == DeleteSpan
}

// Bytes is the batch's encoding. It is valid until the batch changes.
func (b *Batch) Bytes() []byte {
	if len(b.data) == 0 {
		b.data = append(b.data, make([]byte, batchHeader)...)
	}
	return b.data
}

// Load makes b a copy of the batch that gave those [Batch.Bytes].
func (b *Batch) Load(data []byte) {
	b.Reset()
	b.data = append(b.data, data...)
	for w := range b.Writes() {
		b.note(w.Op, w.Key)
	}
}

// Empty reports whether the batch has no writes.
func (b *Batch) Empty() bool { return b.count == 0 }

// Reset empties the batch, and keeps its memory.
func (b *Batch) Reset() { *b = Batch{data: b.data[:0], views: b.views, ahead: b.ahead} }

// Writes yields them in order.
func (b *Batch) Writes() iter.Seq[Write] {
	return func(yield func(Write) bool) {
		for rest, lent := b.Bytes()[batchHeader:], b.lent; len(rest)+len(lent) > 0; {
			if len(lent) > 0 && lent[0].at == len(b.data)-len(rest) {
				if !yield(lent[0].Write) {
					return
				}
				lent = lent[1:]
				continue
			}
			w := Write{Op: Op(rest[0])}
			if w.Key, rest = cutBytes(rest[1:]); w.Op != Delete {
				w.Value, rest = cutBytes(rest)
			}
			if !yield(w) {
				return
			}
		}
	}
}

func cutBytes(data []byte) (first, rest []byte) {
	size, n := binary.Uvarint(data)
	end := n + int(size)
	return data[n:end:end], data[end:]
}
