package disk

import (
	"bufio"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// tableChunk is how much of a table is written at a time. Pebble would write each
// block by itself, across page boundaries, and the kernel would then zero the rest
// of each page only to fill it with the next block.
const tableChunk = 256 << 10

// tableFile is a table being written. Nobody reads one before it is synced or closed.
type tableFile struct {
	vfs.File
	chunk *bufio.Writer
}

func newTableFile(f vfs.File) *tableFile {
	return &tableFile{f, bufio.NewWriterSize(f, tableChunk)}
}

func (f *tableFile) Write(p []byte) (int, error) { return f.chunk.Write(p) }

func (f *tableFile) Sync() error     { return errors.Join(f.chunk.Flush(), f.File.Sync()) }
func (f *tableFile) SyncData() error { return errors.Join(f.chunk.Flush(), f.File.SyncData()) }
func (f *tableFile) Close() error    { return errors.Join(f.chunk.Flush(), f.File.Close()) }

// SyncTo may sync the whole file, and Pebble then counts all that it wrote as synced.
func (f *tableFile) SyncTo(length int64) (full bool, err error) {
	_, err = f.File.SyncTo(length)
	return false, err
}
