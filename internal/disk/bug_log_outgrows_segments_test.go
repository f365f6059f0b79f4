package disk

import (
	"bytes"
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// No entry is truncated, as when a replica is down, and they come ten times as fast as they can be spilled.
func TestBugLogOutgrowsSegments(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const entries, readTime = 1000, 10 * time.Millisecond
		files := vfs.NewMem()
		d := mustOpen(t, inject(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".log") {
				time.Sleep(readTime)
			}
			return nil
		})), WithSegments(64<<10))
		defer d.Close()
		enrol(t, d)
		value := noise(10 << 10)
		for i := range uint64(entries) {
			b, began := d.DB.NewBatch(), time.Now()
			b.SetEntry(1, i, value)
			must(t, errors.Join(d.Sync(b), b.Close()))
			if took := time.Since(began); took > 60*readTime {
				t.Fatalf("entry %d waited %v, which is for more than two write buffers", i, took)
			}
			time.Sleep(readTime / 10)
			if size := d.DB.log.Size(); size > 28*64<<10 {
				t.Fatalf("the log reached %d segments", size>>16)
			}
		}
		r := d.DB.Entries(1)
		defer r.Close()
		for i := range uint64(entries) {
			if got, err := r.Get(i); err != nil || !bytes.Equal(got, value) {
				t.Fatalf("entry %d is lost: %v", i, err)
			}
		}
	})
}
