package runs

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math/bits"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/s2"
)

// A block is rows, each of them
//
//	shared length form+4*size, the rest of its key, value
//
// where shared is how much of the key is that of the row before.
const (
	formValue   = iota
	formDeleted // it hides the rows of older runs
	formLarge   // the value is the offset and size of a page
	forms       = 4
)

const (
	// A lookup costs its whole block, so those of [Config.Mutable] are smaller.
	blockSize, mutableBlockSize = 8 << 10, 4 << 10
	// A larger value has a page of its own, so that whoever passes its row or merges many runs need not hold it.
	largeValue = 4 << 10
	// A section ends with the block that brings it to either of these.
	sectionRows, sectionBlocks = 900, 64

	// writeSize is also how much work lies between two chances for the file system to pace it.
	writeSize = 64 << 10
	// syncSize keeps an fsync of the log from finding a whole file in the device's queue.
	syncSize = 512 << 10
	// plainBlocks is how many blocks are left as they are after one that would not shrink, as receipts seldom do.
	plainBlocks = 15
)

// Writer puts rows into new files, which are no part of the store until [Store.Commit].
type Writer struct {
	store    *Store
	category vfs.DiskWriteCategory
	open     *fileWriter
	files    []*file
}

// NewWriter creates its files under that category.
func (s *Store) NewWriter(category vfs.DiskWriteCategory) *Writer {
	return &Writer{store: s, category: category}
}

// Add writes a row, or its deletion. Keys must rise.
func (w *Writer) Add(key, value []byte, deleted bool) error {
	if w.open != nil && (w.open.full() || kindOf(key) != kindOf(w.open.last)) && bytes.Compare(key, w.open.last) > 0 {
		if err := w.Finish(); err != nil {
			return err
		}
	}
	if w.open == nil {
		w.open = w.store.newFileWriter(w.category)
	}
	return w.open.add(key, value, deleted)
}

// Finish syncs and closes the last file.
func (w *Writer) Finish() error {
	if w.open == nil {
		return nil
	}
	f, err := w.open.finish()
	if w.open = nil; f != nil {
		w.files = append(w.files, f)
	}
	return err
}

// Discard removes the files, unless they were committed.
func (w *Writer) Discard() {
	if w.open != nil {
		w.open.discard()
		w.open = nil
	}
	for _, f := range w.take() {
		f.remove()
	}
}

func (w *Writer) take() (files []*file) {
	files, w.files = w.files, nil
	return files
}

// fileWriter writes one file, which it creates only once it has something for it.
type fileWriter struct {
	file     *file // its size includes pending
	category vfs.DiskWriteCategory
	out      vfs.File
	err      error // the first

	*writeBuffers // until it is finished
	last          []byte
	blockSize     int
	blocks        int // in index
	plain         int // blocks to go before compression is tried again
}

func (s *Store) newFileWriter(category vfs.DiskWriteCategory) *fileWriter {
	f := &file{store: s, number: s.lastFile.Add(1), seed: s.cfg.Seed(), purged: s.purges.Load()}
	return &fileWriter{category: category, file: f, writeBuffers: spareWriters.Get().(*writeBuffers)}
}

func (w *fileWriter) full() bool {
	return w.file.size+int64(len(w.block)) >= w.file.store.cfg.FileBytes
}

func (w *fileWriter) add(key, value []byte, deleted bool) error {
	shared := sharedPrefix(key, w.last)
	if shared == len(key) || shared < len(w.last) && key[shared] < w.last[shared] {
		return fmt.Errorf("key %x does not follow %x", key, w.last)
	}
	if w.last == nil {
		if w.file.bounds.Start, w.blockSize = bytes.Clone(key), blockSize; w.file.store.cfg.mutable(kindOf(key)) {
			w.blockSize = mutableBlockSize
		}
	}
	w.last = append(w.last[:shared], key[shared:]...)
	w.hashes = append(w.hashes, hashOf(key, w.file.seed))

	form := formValue
	if deleted {
		form, value = formDeleted, nil
	} else if len(value) > largeValue {
		at := w.largePage(value)
		form, value = formLarge, appendNumbers(nil, uint64(at.offset), uint64(at.size))
	}
	if len(w.block) == 0 {
		shared = 0
	}
	w.block = appendNumbers(w.block, uint64(shared), uint64(len(key)-shared), uint64(form+forms*len(value)))
	if w.block = append(append(w.block, key[shared:]...), value...); len(w.block) >= w.blockSize {
		if w.endBlock(); len(w.hashes) >= sectionRows || w.blocks >= sectionBlocks {
			w.endSection()
		}
	}
	return w.err
}

func sharedPrefix(a, b []byte) (n int) {
	end := min(len(a), len(b))
	for ; n+8 <= end; n += 8 {
		if differ := binary.LittleEndian.Uint64(a[n:]) ^ binary.LittleEndian.Uint64(b[n:]); differ != 0 {
			return n + bits.TrailingZeros64(differ)/8
		}
	}
	for n < end && a[n] == b[n] {
		n++
	}
	return n
}

func (w *fileWriter) endBlock() {
	at, shrunk := w.page(w.block, w.plain == 0)
	if !shrunk {
		w.plain = cmp.Or(w.plain, plainBlocks+1) - 1
	}
	w.index, w.block = appendEntry(w.index, w.last, at, 0), w.block[:0]
	w.blocks++
}

func (w *fileWriter) endSection() {
	filter, _ := w.page(appendFilter(w.block, w.hashes), false)
	index, _ := w.page(w.index, false)
	w.root = appendEntry(w.root, w.last, index, filter.size)
	w.index, w.hashes, w.blocks = w.index[:0], w.hashes[:0], 0
}

// page adds one to the file. It is kept compressed only if that saves an eighth.
func (w *fileWriter) page(data []byte, compress bool) (at extent, shrunk bool) {
	start := len(w.pending)
	if compress {
		w.pending = slices.Grow(w.pending, s2.MaxEncodedLen(len(data))+trailerSize)
		size := len(s2.Encode(w.pending[start:cap(w.pending)], data))
		if shrunk = size < len(data)-len(data)/8; shrunk {
			w.pending = append(w.pending[:start+size], 1)
		}
	}
	if !shrunk {
		w.pending = append(append(w.pending, data...), 0)
	}
	w.pending = binary.LittleEndian.AppendUint32(w.pending, w.file.checksum(w.file.size, w.pending[start:]))
	at = extent{w.file.size, len(w.pending) - start}
	if w.file.size = at.end(); len(w.pending) >= writeSize {
		w.flush()
	}
	return at, shrunk
}

// largePage adds a value's page. A very large one goes out in pieces, unless its beginning promises that it will shrink.
func (w *fileWriter) largePage(value []byte) extent {
	if len(value) <= maxSpare || len(s2.Encode(nil, value[:writeSize])) < writeSize-writeSize/8 {
		at, _ := w.page(value, true)
		return at
	}
	at := extent{w.file.size, len(value) + trailerSize}
	for piece := range slices.Chunk(value, writeSize) { // a file may change the bytes that it is given
		w.pending = append(w.pending, piece...)
		w.flush()
	}
	w.pending = append(w.pending, 0)
	w.pending = binary.LittleEndian.AppendUint32(w.pending, crc32.Update(w.file.checksum(at.offset, value), castagnoli, w.pending))
	w.file.size = at.end()
	w.flush()
	return at
}

func (w *fileWriter) flush() {
	if w.out == nil && w.err == nil {
		var created vfs.File
		if created, w.err = w.file.store.cfg.FS.Create(w.file.path(), w.category); w.err == nil {
			w.out = vfs.NewSyncingFile(created, vfs.SyncingFileOptions{BytesPerSync: syncSize, NoSyncOnClose: true})
		}
	}
	if w.err == nil {
		_, w.err = w.out.Write(w.pending)
	}
	w.pending = w.pending[:0]
}

// finish returns no file if it was given no row.
func (w *fileWriter) finish() (*file, error) {
	defer func() {
		w.writeBuffers.release()
		w.writeBuffers = nil
	}()
	if w.last == nil {
		return nil, nil
	}
	if len(w.block) > 0 {
		w.endBlock()
	}
	if w.blocks > 0 {
		w.endSection()
	}
	root, _ := w.page(w.root, false)
	w.file.rootSize, w.file.bounds.End = root.size, after(w.last)
	if w.flush(); w.err == nil {
		w.err, w.out = errors.Join(w.out.Sync(), w.out.Close()), nil
	}
	if w.err != nil {
		w.discard()
		return nil, w.err
	}
	return w.file, nil
}

func (w *fileWriter) discard() {
	if w.out != nil {
		_ = w.out.Close() // nobody will read it
	}
	w.file.remove()
}
