package disk

import (
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
)

type unmeasurableFS struct {
	vfs.FS
	failures *atomic.Int64
}

func (u unmeasurableFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	u.failures.Add(1)
	return vfs.DiskUsage{}, syscall.EINTR
}

func TestBugFailedStatfsStopsTheNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := unmeasurableFS{vfs.NewMem(), new(atomic.Int64)}
		d := mustOpen(t, files)
		defer d.Close()
		bury(t, d)
		if must(t, put(d, "later", nil)); files.failures.Load() == 0 {
			t.Error("nobody asked how much room there is")
		}
	})
}
