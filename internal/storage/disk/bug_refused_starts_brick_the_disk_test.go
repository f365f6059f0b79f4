package disk

import (
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/keelhaul/keelhaul/internal/base/env"
)

// However often a supervisor has started a node under a wrong name, its disk must open under the right one.
func TestBugRefusedStartsBrickTheDisk(t *testing.T) {
	files := inject(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) && strings.HasSuffix(op.Path, ".sst") {
			time.Sleep(time.Millisecond) // as on a real disk, a table takes a moment
		}
		return nil
	}))
	open := func(name string) (*Disk, error) {
		e := env.System(slog.New(slog.DiscardHandler))
		e.FS, e.Metrics = files, prometheus.NewRegistry()
		return Open(e, testDir, name, WithMemory(4<<20), WithSegments(16<<10))
	}
	const refused = 999
	synctest.Test(t, func(t *testing.T) {
		d, err := open("n1")
		must(t, err)
		enrol(t, d)
		must(t, d.Close())
		for range refused {
			_, err := open("typo")
			wantError(t, err, "belongs to node")
		}
	})

	opened := make(chan error, 1)
	go func() {
		d, err := open("n1")
		if err == nil {
			err = d.Close()
		}
		opened <- err
	}()
	select {
	case err := <-opened:
		must(t, err)
	case <-time.After(20 * time.Second):
		t.Fatalf("after %d starts under a wrong name, one under the right name has not opened the disk in 20 s", refused)
	}
}
