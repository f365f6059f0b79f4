package memtable

import (
	"encoding/binary"
	"math/rand/v2"
	"strconv"
	"testing"
)

// BenchmarkEvent writes a head, a receipt and a turn of one of 100,000 actors, in windows of 200 MiB, and reads those in order.
// A node of a large cluster has few of the slices, and few events in a batch.
func BenchmarkEvent(b *testing.B) {
	b.Run("small cluster", func(b *testing.B) { writeEvents(b, 8, 16384, 32) })
	b.Run("large cluster", func(b *testing.B) { writeEvents(b, 43, 1376, 8) })
}

func writeEvents(b *testing.B, shards, slices, together uint64) {
	const window = 200 << 20
	t, batch, value := New(window), new(Batch), make([]byte, 200)
	var key []byte
	for n := uint64(0); b.Loop(); n++ {
		actor := rand.Uint64N(100_000/shards)*shards + n/together%shards // a batch is of one shard
		slice := actor%shards*(16384/shards) + actor*0x9e3779b97f4a7c15>>40%(slices/shards)
		key = binary.BigEndian.AppendUint16(append(key[:0], 0x20), uint16(slice))
		key = strconv.AppendUint(append(key, "\x1ashipment/a-long-run-"...), actor, 10)
		batch.Add(Set, key, value[:120])
		key[0] = 0x21
		batch.Add(Set, strconv.AppendUint(key, rand.Uint64(), 16), value[:50])
		key[0] = 0x30
		key = binary.BigEndian.AppendUint64(key, n)
		if batch.Add(Set, key, value); (n+1)%together == 0 {
			t.Apply(batch)
			batch.Reset()
			if size := t.Sizes().Active; size > window {
				flush(t)
			}
		}
	}
}

func flush(t *Table) {
	w := t.Freeze(func(*Batch) {})
	for _, kind := range w.Kinds() {
		for range w.Rows(kind) {
		}
	}
	t.Retire()
}
