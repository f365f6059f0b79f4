package disk

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// stuckCompactions lets none write until it is freed.
type stuckCompactions struct {
	vfs.FS
	freed <-chan struct{}
}

func (s stuckCompactions) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == "pebble-compaction" {
		<-s.freed
	}
	return s.FS.Create(name, category)
}

// Large rows have piled up as far as they may. After a restart the next must still wait for their compaction.
func TestBugRestartForgetsLargeFlushes(t *testing.T) {
	const size, memory = 64 << 10, 128 << 10
	synctest.Test(t, func(t *testing.T) {
		waits := func(d *Disk) bool {
			synctest.Wait()
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			d.AwaitDebt(ctx, size, memory)
			return ctx.Err() != nil
		}
		files, freed := vfs.NewCrashableMem(), make(chan struct{})
		d := mustOpen(t, stuckCompactions{files, freed})
		defer d.Close()
		for !waits(d) {
			must(t, put(d, "\x20row", noise(size)))
			must(t, d.flusher.flush())
		}

		restarted := mustOpen(t, stuckCompactions{powerCut(files), freed})
		defer restarted.Close()
		if !waits(restarted) {
			t.Errorf("a large write adds to a debt of %d flushes", restarted.Debt())
		}
		if close(freed); waits(restarted) {
			t.Error("it waits though they have been compacted")
		}
	})
}
