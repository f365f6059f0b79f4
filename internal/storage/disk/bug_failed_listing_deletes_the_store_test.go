package disk

import (
	"errors"
	"log/slog"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/keelhaul/keelhaul/internal/base/env"
)

// unlistableFS has no room to list one folder, the first time.
type unlistableFS struct {
	vfs.FS
	folder string
}

func (u *unlistableFS) List(folder string) ([]string, error) {
	if folder == u.folder {
		u.folder = ""
		return nil, syscall.ENOSPC
	}
	return u.FS.List(folder)
}

func TestBugFailedListingDeletesTheStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := &unlistableFS{FS: vfs.NewMem()}
		open := func() (*Disk, error) {
			e := env.System(slog.New(slog.DiscardHandler))
			e.FS, e.Metrics = files, prometheus.NewRegistry()
			return Open(e, testDir, "n1", WithMemory(64<<20))
		}
		d, err := open()
		must(t, err)
		enrol(t, d)
		must(t, d.Close())
		list := func() []string {
			names, err := files.List(d.folder.store)
			must(t, err)
			return slices.Sorted(slices.Values(names))
		}
		before := list()

		files.folder = d.folder.store
		if _, err = open(); !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("the start ended with %v", err)
		}
		if after := list(); !slices.Equal(after, before) {
			t.Errorf("of %v, the failed start has left %v", before, after)
		}
	})
}
