package disk

import (
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/keelhaul/keelhaul/internal/storage/runs"
)

// Usage is how many bytes the store takes, and how many it could before it touched the disk's reserve.
// Both are zero if that cannot be told now. A file system that has never said how large it is sets no limit.
func (d *Disk) Usage() (used, room uint64) {
	if d.Stalled() {
		return 0, 0
	}
	usage, err := d.measure()
	if err != nil && d.spending.measured.Load() == nil {
		return 0, math.MaxUint64
	}
	aside, _ := d.SetAside() // what cannot be listed gives up no room
	d.metrics.mu.Lock()
	defer d.metrics.mu.Unlock()
	if err != nil || d.metrics.store == nil {
		return 0, 0
	}
	used = d.metrics.usedBytes()
	free := usage.AvailBytes
	// A store that was set aside as corrupt gives up its room, but only once a copy has found none.
	if slices.ContainsFunc(aside, func(c Condemned) bool { return !c.Stale() }) {
		free = usage.TotalBytes - min(used, usage.TotalBytes)
	}
	return used, used + free - min(free, ampleFrom(usage, d.buffer))
}

// SizeOf is about how many bytes the store's files have for some spans. It may read a few pages of them.
func (s *Store) SizeOf(spans []Span) (bytes int64, _ error) {
	sorted := s.tree.runs.View()
	defer sorted.Release()
	for _, span := range spans {
		bytes += int64(s.tree.bytesInTables(span)) + sorted.SizeOf(runs.Span(span))
	}
	return bytes, nil
}

// bytesInTables is not Pebble's EstimateDiskUsage, which in 2.1.7 races with the choice of a compaction.
// Like that, it takes a table that cannot be read for no error: the readers of its rows deal with damage.
func (t *tree) bytesInTables(s Span) (bytes uint64) {
	inSpan := pebble.WithKeyRangeFilter(s.Start, s.End)
	levels, err := t.db.SSTables(inSpan, pebble.WithApproximateSpanBytes())
	if err != nil {
		return 0
	}
	for _, tables := range levels {
		for _, table := range tables {
			bytes += table.ApproximateSpanBytes
		}
	}
	return bytes
}

// usedBytes needs the lock, and an open store.
func (m *metrics) usedBytes() uint64 {
	sorted := m.store.tree.runs.View()
	defer sorted.Release()
	return m.store.tree.db.Metrics().DiskSpaceUsage() + uint64(m.store.log.Size()+sorted.Size())
}
