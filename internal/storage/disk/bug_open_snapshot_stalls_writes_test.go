//go:build openbugs

package disk

import (
	"crypto/rand"
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// The disk writes a window in well under the time in which the next one fills, but cannot write it twice.
func TestBugOpenSnapshotStallsWrites(t *testing.T) {
	longestWait := func(snapshot bool) (longest time.Duration) {
		synctest.Test(t, func(t *testing.T) {
			d := mustOpen(t, inject(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpFileWrite && strings.HasSuffix(op.Path, ".sst") {
					time.Sleep(time.Millisecond)
				}
				return nil
			})), WithMemory(64<<20))
			defer d.Close()
			for i := range 1200 {
				if snapshot && i == 450 { // the first flush has begun
					defer d.DB.NewSnapshot().Close()
				}
				b, began := d.DB.NewBatch(), time.Now()
				for range 32 {
					value := make([]byte, 1000)
					rand.Read(value)
					b.Set([]byte("row "+rand.Text()), value)
				}
				must(t, errors.Join(d.Sync(b), b.Close()))
				longest = max(longest, time.Since(began))
				time.Sleep(12 * time.Millisecond)
			}
		})
		return longest
	}
	if waited := longestWait(false); waited > 0 {
		t.Fatalf("the disk is too slow for this test: a write waited %v", waited)
	}
	if waited := longestWait(true); waited > 100*time.Millisecond {
		t.Errorf("a write waited %v because a snapshot was open", waited)
	}
}
