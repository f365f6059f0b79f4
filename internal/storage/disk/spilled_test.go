package disk

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// Three logs grow while a replica is away. It then catches up at twice the rate of the writes.
func TestEntriesKeptForAnAbsentReplicaAreNotRewritten(t *testing.T) {
	const shards, away, perFlush = 3, 16, 9
	synctest.Test(t, func(t *testing.T) {
		d := mustOpen(t, vfs.NewMem())
		defer d.Close()
		for flush := range uint64(2 * away) {
			end, truncated := (flush+1)*perFlush, (max(flush, away)-away)*2*perFlush
			b := d.DB.NewBatch()
			for shard := range ident.Shard(shards) {
				for index := end - perFlush; index < end; index++ {
					b.Set(entryKey(shard, index), noise(32<<10))
				}
				b.DeleteSpan(Span{Start: entryKey(shard, 0), End: entryKey(shard, truncated)})
			}
			b.commitUnlogged()
			must(t, errors.Join(b.Close(), d.flusher.flush()))
			time.Sleep(time.Second)
			for index := range end {
				if has(d, string(entryKey(ident.Shard(index%shards), index))) != (index >= truncated) {
					t.Fatalf("entry %d is wrong in a log from %d to %d", index, truncated, end)
				}
			}
		}
		if s := d.DB.Stats(); s.Compacted > s.Flushed/10 || s.Size > s.Flushed/4 {
			t.Errorf("of %d KiB, %d were rewritten and %d are left", s.Flushed>>10, s.Compacted>>10, s.Size>>10)
		}
	})
}
