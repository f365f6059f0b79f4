package disk

import (
	"io/fs"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// A start that cannot tell whether its store is condemned must not set it aside.
func TestBugFailedStatSetsASoundDiskAside(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := vfs.NewMem()
		d := mustOpen(t, files)
		enrol(t, d)
		must(t, put(d, "acknowledged", nil))
		must(t, d.Close())

		failed := false
		if d, err := tryOpen(inject(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpStat && strings.HasSuffix(op.Path, condemnedName) && !failed {
				failed = true
				return &fs.PathError{Op: "stat", Path: op.Path, Err: syscall.EIO}
			}
			return nil
		})), "n1"); err == nil { // to refuse would be right
			must(t, d.Close())
		}

		d = mustOpen(t, files)
		defer d.Close()
		if aside, _ := d.SetAside(); len(aside) > 0 {
			t.Errorf("after one failed stat the sound store is in %s (taken for an old copy: %v), and the node has its row: %v",
				aside[0].Path, aside[0].Stale(), has(d, "acknowledged"))
		}
	})
}
