package disk

import (
	"bytes"
	"crypto/rand"
	"errors"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/keelhaul/keelhaul/internal/base/env"
)

func waitedFor(t *testing.T, metrics prometheus.Gatherer, cause string) time.Duration {
	families, err := metrics.Gather()
	must(t, err)
	for _, f := range families {
		for _, m := range f.Metric {
			if f.GetName() == "keelhaul_disk_write_wait_seconds_total" && m.Label[0].GetValue() == cause {
				return time.Duration(m.Counter.GetValue() * float64(time.Second)).Round(time.Millisecond)
			}
		}
	}
	t.Fatalf("no counter has the cause %q", cause)
	return 0
}

func TestWaitsOfWritesAreCountedAndLoggedByCause(t *testing.T) {
	value := noise(10 << 10)
	for cause, c := range map[string]struct {
		slow    func(errorfs.Op) bool
		memory  int64
		segment int64
		write   func(d *Disk, b *Batch, i uint64) error
	}{
		"checkpoint": {
			func(op errorfs.Op) bool { return op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".log") }, 64 << 20, 64 << 10,
			func(d *Disk, b *Batch, i uint64) error { b.SetEntry(1, i, value); return d.Sync(b) },
		},
		"flush": {
			func(op errorfs.Op) bool { return op.Kind == errorfs.OpCreate && !strings.HasSuffix(op.Path, ".log") }, 8 << 20, 0,
			func(d *Disk, b *Batch, _ uint64) error {
				b.Set(append([]byte{KindPartition}, rand.Text()...), value)
				return d.Sync(b)
			},
		},
		"log": {
			func(op errorfs.Op) bool {
				return op.Kind == errorfs.OpFileSyncData && strings.HasSuffix(op.Path, ".log")
			}, 64 << 20, 0,
			func(d *Disk, b *Batch, _ uint64) error {
				b.Set([]byte{KindPartition}, value)
				d.DB.commit(b)
				return nil
			},
		},
	} {
		t.Run(cause, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var log bytes.Buffer
				e, metrics := env.System(slog.New(slog.NewTextHandler(&log, nil))), prometheus.NewRegistry()
				e.Metrics, e.FS = metrics, inject(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
					if c.slow(op) {
						time.Sleep(2 * longWait)
					}
					return nil
				}))
				d, err := Open(e, testDir, "n1", WithMemory(c.memory), WithSegments(c.segment))
				must(t, err)
				began := time.Now()
				for i := range uint64(600) {
					b := d.DB.NewBatch()
					must(t, errors.Join(c.write(d, b, i), b.Close()))
					synctest.Wait() // on one processor, this loop would end before anything else had run
				}
				took := time.Since(began)
				if waited := waitedFor(t, metrics, cause); waited < longWait || waited > took || waited < took/2 {
					t.Errorf("the writes took %v, and the counter has %v", took, waited)
				}
				if must(t, d.Close()); !strings.Contains(log.String(), `"writes waited for the store" cause=`+cause) {
					t.Errorf("the log has only %q", log.String())
				}
			})
		})
	}
}

func TestOneStallOfManyWritesCountsOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log bytes.Buffer
		w, metrics := newWriteWaits(slog.New(slog.NewTextHandler(&log, nil)), func() []any { return nil }), prometheus.NewRegistry()
		metrics.MustRegister(w.seconds)
		for _, ms := range []time.Duration{100, 200, 300, 400} { // the second and the last are news
			var writes sync.WaitGroup
			for range 10 {
				writes.Go(func() {
					defer w.flush.begin()()
					time.Sleep(ms * time.Millisecond)
				})
			}
			writes.Wait()
		}
		if waited := waitedFor(t, metrics, "flush"); waited != time.Second || strings.Count(log.String(), "\n") != 2 {
			t.Errorf("it counted %v, and logged %q", waited, log.String())
		}
	})
}
