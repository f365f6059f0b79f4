package disk

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A start must write before it can free anything, so a disk with no byte free would keep its node down, and with it
// the only means to end actors. The ballast is an empty file with blocks, which such a start deletes.

// takeBallast sets room aside for a manifest, the log's first segment, and the rows of an old one: see full_start.go.
// It reports false if it should be tried again with more room. A file system that cannot set any aside gets none.
func (s *space) takeBallast(usage vfs.DiskUsage) (tried bool) {
	size := 4<<20 + s.buffer/segmentsPerBuffer
	if usage.AvailBytes < ampleFrom(usage, s.buffer)+2*size {
		return false
	}
	file, err := s.env.FS.OpenReadWrite(s.env.FS.PathJoin(s.dir, ballastName), vfs.WriteCategoryUnspecified)
	if err == nil {
		_ = errors.Join(file.Preallocate(0, int64(size)), file.Close())
	}
	return true
}

// dropBallast reports whether there was any.
func (f *folder) dropBallast() bool {
	return f.env.FS.Remove(f.env.FS.PathJoin(f.dir, ballastName)) == nil
}
