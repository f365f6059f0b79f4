package disk

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// Each sync takes a second, and writes keep coming while a flush makes a table for each partition.
func TestBugFlushSyncsTheLogForEachTable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var slow atomic.Bool
		d := mustOpen(t, inject(vfs.NewCrashableMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if slow.Load() && op.Kind == errorfs.OpFileSyncData && strings.HasSuffix(op.Path, ".log") {
				time.Sleep(time.Second)
			}
			return nil
		})))
		defer d.Close()
		enrol(t, d)
		slow.Store(true)

		var writing sync.WaitGroup
		defer writing.Wait()
		ctx, stop := context.WithTimeout(t.Context(), time.Minute)
		defer stop()
		writing.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(70 * time.Millisecond) {
				b := d.DB.NewBatch()
				b.Set([]byte{KindPartition}, nil)
				if err := b.Commit(); err != nil {
					t.Error(err)
				}
				b.Close()
			}
		})
		began := time.Now()
		if must(t, tableWriters["flush"](d)); time.Since(began) > 4*time.Second {
			t.Errorf("it took %v", time.Since(began))
		}
	})
}
