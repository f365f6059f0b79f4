package disk

import (
	"bytes"
	"slices"

	"github.com/keelhaul/keelhaul/internal/storage/memtable"
)

// The entries that are kept for an absent replica can be gigabytes. A shard's are added at one end and deleted at
// the other, so none need ever be rewritten. But Pebble compacts whatever lies between a table's first and last
// keys. So a flush ends its tables where they would otherwise reach across a long log, or across where one will grow.

// longLog is how many bytes of entries are worth one more table.
const longLog = smallTable / 4

// logCuts lists the keys before which a window's tables of [KindLog] should end, in order.
func (t *tree) logCuts(w *memtable.Window, entries *spill) (cuts [][]byte) {
	type extent struct {
		Span
		bytes int
	}
	const shardPrefix = 5
	var extents []extent
	for row := range w.Rows(KindLog) {
		if n := len(extents); n == 0 || !bytes.HasPrefix(extents[n-1].Start, row.Key[:min(shardPrefix, len(row.Key))]) {
			extents = append(extents, extent{Span: Span{Start: row.Key}})
		}
		last := &extents[len(extents)-1]
		last.End, last.bytes = row.Key, last.bytes+len(row.Value)
	}
	for shard, some := range entries.entries {
		e := extent{Span: Span{Start: entryKey(shard, some[0].index), End: entryKey(shard, some[len(some)-1].index)}}
		for _, l := range some {
			e.bytes += int(l.size)
		}
		extents = append(extents, e)
	}
	for _, s := range w.Spans(memtable.KindSpan(KindLog)) {
		extents = append(extents, extent{Span: s})
	}
	slices.SortFunc(extents, func(a, b extent) int { return bytes.Compare(a.Start, b.Start) })
	for i := 1; i < len(extents); i++ {
		before, next := extents[i-1], &extents[i]
		if bytes.Compare(next.Start, before.End) <= 0 {
			*next = extent{cover(before.Span, next.Span), before.bytes + next.bytes}
			continue
		}
		between := t.bytesInTables(Span{Start: before.End, End: next.Start})
		if between >= longLog || before.bytes >= longLog || next.bytes >= longLog {
			cuts = append(cuts, next.Start)
		}
	}
	return cuts
}
