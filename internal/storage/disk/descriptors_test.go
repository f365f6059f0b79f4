package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// withScarceDescriptors is a file system whose opens fail when lack says so.
func withScarceDescriptors(files vfs.FS, lack func() error) vfs.FS {
	opens := []errorfs.OpKind{errorfs.OpCreate, errorfs.OpOpen, errorfs.OpOpenDir, errorfs.OpList, errorfs.OpLock}
	return errorfs.Wrap(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if slices.Contains(opens, op.Kind) {
			return lack()
		}
		return nil
	}))
}

// Each open of a run that flushes, compacts, reads and reopens is made to fail in turn.
func TestEachOpenMayFindNoDescriptor(t *testing.T) {
	t.Parallel()
	value := noise(100 << 10)
	for nth, reached := int64(1), true; reached; nth++ {
		var opens atomic.Int64
		files := withScarceDescriptors(vfs.NewMem(), func() error {
			if n := opens.Add(1); n == nth || n == nth+1 {
				return &fs.PathError{Op: "open", Err: []error{syscall.EMFILE, syscall.ENFILE}[n%2]}
			}
			return nil
		})
		var saved []string
		for range 2 {
			d := mustOpen(t, files)
			for i := range 7 {
				saved = append(saved, fmt.Sprint("row ", len(saved)))
				must(t, put(d, saved[len(saved)-1], value))
				if i%2 == 0 {
					must(t, d.flusher.flush())
				}
			}
			if i := slices.IndexFunc(saved, func(key string) bool { return !has(d, key) }); i >= 0 {
				t.Fatalf("open %d: cannot read row %d", nth, i)
			}
			must(t, errors.Join(d.Close(), d.Err()))
		}
		reached = opens.Load() >= nth
	}
}

func TestLastingLackOfDescriptorsIsNamedAndCondemnsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var lacking atomic.Bool
		files := withScarceDescriptors(vfs.NewMem(), func() error {
			if lacking.Load() {
				return syscall.EMFILE
			}
			return nil
		})
		d := mustOpen(t, files)
		must(t, put(d, "kept", nil))
		lacking.Store(true)
		var opener sync.WaitGroup
		opener.Go(func() {
			table := d.NewTable()
			_, _ = table.Set([]byte("a"), nil), table.Close() // the disk's error is what counts
		})
		if time.Sleep(2 * stallAfter); !d.Stalled() || d.Err() != nil {
			t.Errorf("a disk that waits for a descriptor should only be stalled; its error is %v", d.Err())
		}
		opener.Wait()
		wantError(t, d.Err(), "ulimit -n")
		lacking.Store(false)
		must(t, d.Close())

		d = mustOpen(t, files)
		if !has(d, "kept") {
			t.Error("the store was set aside")
		}
		must(t, d.Close())
	})
}
