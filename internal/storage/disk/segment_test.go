package disk

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestSmallSyncsDoNotGrowTheLogAndSurviveBeingTorn(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const rows = 500
		files, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
		var torn *vfs.MemFS
		d := mustOpen(t, inject(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSyncData && strings.HasSuffix(op.Path, ".log") {
				torn = files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 70, RNG: random})
			}
			return nil
		})))
		defer d.Close()
		enrol(t, d)

		sizes := map[int64]bool{}
		for i := range rows {
			must(t, put(d, fmt.Sprint(i), noise(200)))
			info, err := files.Stat(newestLog(t, files))
			must(t, err)
			grew := !sizes[info.Size()]
			if sizes[info.Size()] = true; grew || i%20 == 0 {
				crashed := mustOpen(t, torn)
				if i > 0 && !has(crashed, fmt.Sprint(i-1)) {
					t.Errorf("a power cut during write %d lost the one before", i)
				}
				must(t, crashed.Close())
			}
		}
		if len(sizes) > 1 {
			t.Errorf("the log had %d sizes in %d syncs", len(sizes), rows)
		}
	})
}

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

// One frame may take the log from short to far too long, beside a checkpoint or just before a restart. Entries must not wait for ever.
func TestBrakeLetsGoAfterHugeFrames(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := vfs.NewMem()
		d := mustOpen(t, files, WithSegments(16<<10))
		enrol(t, d)
		var values [][]byte
		for i := range uint64(90) {
			values = append(values, noise([]int{600 << 10, 10, 20 << 10, 600 << 10, 600 << 10}[i%5]))
			var beside sync.WaitGroup
			if i%7 == 0 {
				beside.Go(func() { _, _ = d.checkpoints.checkpoint() })
			}
			stuck := time.AfterFunc(time.Minute, func() { d.Fail(errors.New("the brake holds")) })
			b := d.DB.NewBatch()
			b.SetEntry(1, i, values[i])
			must(t, errors.Join(d.Sync(b), b.Close(), d.Err()))
			beside.Wait()
			if stuck.Stop(); i%11 == 0 {
				must(t, d.Close())
				d = mustOpen(t, files, WithSegments(16<<10))
			}
		}
		defer d.Close()
		r := d.DB.Entries(1)
		defer r.Close()
		for i, want := range values {
			if got, err := r.Get(uint64(i)); err != nil || !bytes.Equal(got, want) {
				t.Fatalf("entry %d is lost: %v", i, err)
			}
		}
	})
}
