package disk

import (
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The list of the runs' files is written so, and so is an outbox.
func TestFlushesThatOverlapOnlyTheirNeighboursAreNoDebt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := mustOpen(t, vfs.NewMem())
		defer d.Close()
		writeOut(t, d, func(b *Batch) { b.Set([]byte{kindInPebble}, nil); b.Set([]byte{kindInPebble, 0xff}, nil) })
		for i := range byte(3 * d.tolerated) {
			writeOut(t, d, func(b *Batch) {
				b.Delete([]byte{kindInPebble, i})
				b.Set([]byte{kindInPebble, i + 1}, nil)
			})
			if synctest.Wait(); d.Debt() > 0 {
				t.Fatalf("after %d flushes there is a debt that no compaction will pay", i+1)
			}
		}
		if int(d.db.Metrics().Levels[0].Sublevels) <= d.tolerated {
			t.Error("the story failed: there are no stairs")
		}
	})
}
