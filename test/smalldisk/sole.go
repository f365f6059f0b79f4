package smalldisk

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Sole is for files that nothing else changes. It adds up the writes, and walks the folder only once a name has come or gone.
func (f FS) Sole() vfs.FS { return &sole{FS: f} }

type sole struct {
	FS
	counted atomic.Bool
}

func (s *sole) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if !s.counted.Swap(true) {
		return s.FS.GetDiskUsage(path)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.usage(s.atMost), nil
}

func (s *sole) Create(path string, c vfs.DiskWriteCategory) (vfs.File, error) {
	defer s.counted.Store(false)
	return s.FS.Create(path, c)
}

func (s *sole) Link(from, to string) error   { return s.changed(s.FS.Link(from, to)) }
func (s *sole) Rename(from, to string) error { return s.changed(s.FS.Rename(from, to)) }
func (s *sole) Remove(path string) error     { return s.changed(s.FS.Remove(path)) }
func (s *sole) RemoveAll(path string) error  { return s.changed(s.FS.RemoveAll(path)) }

func (s *sole) changed(err error) error {
	s.counted.Store(false)
	return err
}
