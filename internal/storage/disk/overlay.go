package disk

import (
	"errors"
	"io"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// overlay shows a folder's files, and keeps all new ones in memory. So Pebble can open a
// store, and the log can be replayed into it, without a change to any file.
type overlay struct {
	*vfs.MemFS
	below vfs.FS
}

func newOverlay(below vfs.FS, dir string) (overlay, error) {
	o := overlay{vfs.NewMem(), below}
	return o, o.MkdirAll(dir, 0o700)
}

func (o overlay) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := o.MemFS.Open(path, options...)
	if errors.Is(err, fs.ErrNotExist) {
		f, err = o.below.Open(path, options...)
	}
	if errors.Is(err, fs.ErrNotExist) && strings.HasSuffix(path, ".sst") {
		return vfs.NewMemFile(nil), nil // to Pebble a missing table is fatal, and an empty one only corrupt
	}
	return f, err
}

func (o overlay) Stat(path string) (vfs.FileInfo, error) {
	if info, err := o.MemFS.Stat(path); err == nil {
		return info, nil
	}
	return o.below.Stat(path)
}

func (o overlay) List(dir string) ([]string, error) {
	above, _ := o.MemFS.List(dir)
	names, err := o.below.List(dir)
	return slices.Compact(slices.Sorted(slices.Values(append(names, above...)))), err
}

// Remove leaves the files below where they are, and in sight. Pebble removes only what it no longer reads.
func (o overlay) Remove(path string) error {
	_ = o.MemFS.Remove(path)
	return nil
}

func (o overlay) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }
