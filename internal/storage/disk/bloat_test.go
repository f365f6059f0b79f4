package disk

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestBloatedSegmentIsReleasedBeforeItCanBrake(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := mustOpen(t, vfs.NewMem(), WithSegments(16<<10))
		defer d.Close()
		enrol(t, d)
		bloated := d.DB.log.Durable().Segment
		for i := uint64(1); d.DB.log.Durable().Segment == bloated; i++ {
			b := d.DB.NewBatch()
			b.SetEntry(1, i, noise(600<<10))
			must(t, errors.Join(d.Sync(b), b.Close()))
			synctest.Wait()
		}
		if length := d.DB.log.Length() + d.DB.log.Bloat(); length >= longSegments {
			t.Errorf("the log will be %d segments long as soon as another ends", length)
		}
		if d.compactions.paused.Load() {
			t.Error("compactions are still kept back")
		}
	})
}
