package disk

import (
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/keelhaul/keelhaul/internal/base/env"
)

func TestTableSyncsKeepToTheStoresShareOfFiles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var syncing atomic.Int64
		var most atomic.Uint64
		e := env.System(slog.New(slog.DiscardHandler))
		e.Files, e.Metrics = 256, prometheus.NewRegistry()
		e.FS = inject(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if syncsTable(op) {
				raise(&most, uint64(syncing.Add(1)))
				time.Sleep(time.Second)
				syncing.Add(-1)
			}
			return nil
		}))
		d, err := Open(e, testDir, "n1")
		must(t, err)
		defer d.Close()
		must(t, tableWriters["flush"](d))
		if open := int(most.Load()) + 2*readFiles(e.Files); open > e.Files.Store() || most.Load() < 8 {
			t.Errorf("with %d fsyncs at once, %d files may be open, of a share of %d", most.Load(), open, e.Files.Store())
		}
	})
}
