package main

import (
	"fmt"
	"os"

	"github.com/keelhaul/keelhaul/test/seeded"
)

// Pebble leaves its buffers to the collector, which a run that repeats does not have. So the
// simulator is built with a copy of it that uses them again. The edits change only where bytes
// are kept, so a seed runs as it would without. They need no locks: no goroutine is preempted.

const pebbleModule = "github.com/cockroachdb/pebble/v2"

var pebbleEdits = []seeded.Edit{
	// Blocks and write buffers, which Pebble frees by hand when it is built with cgo.
	{File: "internal/manual/manual_nocgo.go", Old: "slice := make([]byte, n)", New: "slice := take(n)"},
	{File: "internal/manual/manual_nocgo.go", Old: "recordFree(purpose, b.n)\n}", New: `recordFree(purpose, b.n)
		if b.n > 0 {
			spares[classOf(b.n)] = append(spares[classOf(b.n)], b.data)
		}
	}

	var spares [64 * 4][]unsafe.Pointer

	// There are four classes of size to each power of two.
	func sizeOf(class int) uintptr { return uintptr(4+class%4) << (class / 4) }

	func classOf(n uintptr) (class int) {
		for sizeOf(class) < n {
			class++
		}
		return class
	}

	func take(n uintptr) []byte {
		class := classOf(n)
		last := len(spares[class]) - 1
		if last < 0 {
			return make([]byte, n, sizeOf(class))
		}
		slice := unsafe.Slice((*byte)(spares[class][last]), n)
		spares[class] = spares[class][:last]
		clear(slice)
		return slice
	}`},
	// A table's writer hands its encoder on to the next. All stores have the same schema of keys.
	{File: "sstable/colblk_writer.go", Old: "\tw.dataBlock.Init(o.KeySchema)\n", New: `if last := len(encoders) - 1; last >= 0 {
		w.dataBlock.DataBlockEncoder, encoders = encoders[last], encoders[:last]
		w.dataBlock.Reset()
	} else {
		w.dataBlock.Init(o.KeySchema)
	}
	`},
	{File: "sstable/colblk_writer.go", Old: "*w = RawColumnWriter{meta: w.meta, err: errWriterClosed}\n\treturn nil\n}", New: `encoders = append(encoders, w.dataBlock.DataBlockEncoder)
		*w = RawColumnWriter{meta: w.meta, err: errWriterClosed}
		return nil
	}

	var encoders []colblk.DataBlockEncoder`},
	{File: "sstable/colblk/block.go", Old: "cap(e.buf) > maxBlockRetainedSize", New: "false"},
	// Tables here are small, and most have one block of index.
	{File: "sstable/colblk_writer.go", Old: "make([]byte, len(blk)*16)", New: "make([]byte, len(blk))"},
	{File: "sstable/block/compression.go", Old: "tempBufferInitialSize = 32 * 1024", New: "tempBufferInitialSize = 64"},
	{File: "sstable/block/compression.go", Old: "tempBufferMaxReusedSize = 256 * 1024", New: "tempBufferMaxReusedSize = 1 << 30"},
	// A file's copy, what is synced of it and what is synced of the original share their bytes until one is written, as few are.
	{File: "vfs/mem_fs.go", Old: "newNode.mu.data = slices.Clone(f.mu.syncedData)", New: `newNode.mu.data = slices.Clip(f.mu.syncedData)
		if cfg.UnsyncedDataPercent > 0 && !bytes.Equal(f.mu.data, f.mu.syncedData) {
			newNode.mu.data = slices.Clone(newNode.mu.data)
		} else {
			f.mu.syncedShared = true
		}`},
	{File: "vfs/mem_fs.go", Old: "f.n.mu.syncedData = append(", New: `if f.n.mu.syncedShared {
			f.n.mu.syncedData, f.n.mu.syncedShared = nil, false
		}
		f.n.mu.syncedData = append(`},
	{File: "vfs/mem_fs.go", Old: "newNode.mu.syncedData = slices.Clone(newNode.mu.data)", New: "newNode.mu.syncedData, newNode.mu.shared, newNode.mu.syncedShared = newNode.mu.data, true, true"},
	{File: "vfs/mem_fs.go", Old: "syncedData []byte", New: "syncedData []byte\nshared, syncedShared bool"},
	{File: "vfs/mem_fs.go", Old: "if f.pos+len(p) <= len(f.n.mu.data) {", New: "f.n.unshare()\nif f.pos+len(p) <= len(f.n.mu.data) {"},
	{File: "vfs/mem_fs.go", Old: "for len(f.n.mu.data) < int(ofs)+len(p) {", New: "f.n.unshare()\nfor len(f.n.mu.data) < int(ofs)+len(p) {"},
	{File: "vfs/mem_fs.go", Old: "func (f *memFile) Sync() error {", New: `func (f *memNode) unshare() {
		if f.mu.shared {
			f.mu.data, f.mu.shared = slices.Clone(f.mu.data), false
		}
	}

	func (f *memFile) Sync() error {`},
}

// copyPebble puts the edited module in dir, and returns a go.mod that takes it from there.
// An overlay would not do, since it may not cover the module cache.
func copyPebble(dir string) (goMod string, err error) {
	source, err := seeded.Go("list", "-f", "{{.Dir}}", pebbleModule)
	if err != nil {
		return "", err
	}
	if err := os.CopyFS(dir, os.DirFS(source)); err != nil {
		return "", err
	}
	files, err := seeded.Apply(dir, pebbleEdits)
	if err != nil {
		return "", err
	}
	for path, text := range files {
		if err := os.WriteFile(path, []byte(text), 0o644); err != nil {
			return "", err
		}
	}
	own, err := os.ReadFile("go.mod")
	return fmt.Sprintf("%s\nreplace %s => %q\n", own, pebbleModule, dir), err
}
