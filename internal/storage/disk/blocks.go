package disk

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// largeBlock is twice the size of a block of small rows.
const largeBlock = 16 << 10

// errBadBlock is corruption in Pebble's eyes too.
var errBadBlock = fmt.Errorf("%w: a large block fails its checksum", pebble.ErrCorruption)

// withCheckedBlocks finds a large block's damage before Pebble does. Pebble would first look for a
// flipped bit, by up to 327,680 checksums of the whole block, which takes a quarter of a minute for each megabyte.
type withCheckedBlocks struct{ vfs.FS }

func (w withCheckedBlocks) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := w.FS.Open(path, options...)
	if err == nil && strings.HasSuffix(path, ".sst") {
		file = checkedTable{file}
	}
	return file, err
}

func (w withCheckedBlocks) Unwrap() vfs.FS { return w.FS }

type checkedTable struct{ vfs.File }

// ReadAt fails only a read that Pebble would fail: one that the table's own index shows to be a block.
func (t checkedTable) ReadAt(p []byte, offset int64) (int, error) {
	n, err := t.File.ReadAt(p, offset)
	if err == nil && n >= largeBlock && !endsInChecksum(p) && t.hasBlock(block.Handle{Offset: uint64(offset), Length: uint64(n - block.TrailerLen)}) {
		return 0, fmt.Errorf("%w, at byte %d", errBadBlock, offset)
	}
	return n, err
}

// endsInChecksum takes a block with its trailer, which is a type and then the checksum.
func endsInChecksum(p []byte) bool {
	end := len(p) - block.TrailerLen
	sum := block.Checksummer{Type: block.ChecksumTypeCRC32c}
	return sum.Checksum(p[:end], p[end]) == binary.LittleEndian.Uint32(p[end+1:])
}

// hasBlock is false in any doubt.
func (t checkedTable) hasBlock(h block.Handle) bool {
	readable, err := sstable.NewSimpleReadable(borrowedFile(t))
	if err != nil {
		return false
	}
	table, err := sstable.NewReader(context.Background(), readable, sstable.ReaderOptions{Merger: keepGreatest})
	if err != nil {
		return false
	}
	defer table.Close()
	layout, err := table.Layout()
	return err == nil && table.BlockReader().ChecksumType() == block.ChecksumTypeCRC32c &&
		slices.ContainsFunc(layout.Data, func(data block.HandleWithProperties) bool { return data.Handle == h })
}

type borrowedFile struct{ vfs.File }

func (borrowedFile) Close() error { return nil }
