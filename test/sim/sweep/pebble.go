package main

import (
	_ "embed"
	"fmt"
	"os"
	"slices"

	"github.com/keelhaul/keelhaul/test/seeded"
)

// Pebble leaves its buffers to the collector, which a run that repeats does not have. So the
// simulator is built with a copy of it that uses them again. The edits change only where bytes
// are kept, and never what is read. They need no locks: no goroutine is preempted.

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
	{File: "sstable/colblk/uints.go", Old: "max(len(b.elems)<<1, 32)", New: "max(len(b.elems)<<1, 4)"},
	{File: "internal/bytealloc/bytealloc.go", Old: "chunkAllocMinSize = 512", New: "chunkAllocMinSize = 64"},
	// So their properties and their writer's buffer weigh more than their rows. Loaded serves only to print them.
	{File: "sstable/properties.go", Old: "p.Loaded = make(map[uintptr]struct{})"},
	{File: "sstable/properties.go", Old: "p.Loaded[f.Offset] = struct{}{}"},
	{File: "sstable/properties.go", Old: "m := make(map[string][]byte)", New: "m := accumulated\nclear(m)"},
	{File: "sstable/accumulated.go", New: "package sstable\nvar accumulated = map[string][]byte{}"},
	{File: "sstable/rowblk/rowblk_iter.go", Old: "\ti.key = i.key[:len(i.key):len(i.key)]\n"},
	{File: "objstorage/objstorageprovider/vfs_writable.go", Old: "bufio.NewWriter(file)", New: "newWriter(file)"},
	{File: "objstorage/objstorageprovider/vfs_writable.go", Old: "w.bw = nil\n\tw.file = nil\n\treturn err\n}", New: `writers = append(writers, w.bw)
		w.bw, w.file = nil, nil
		return err
	}

	var writers []*bufio.Writer

	func newWriter(file vfs.File) (w *bufio.Writer) {
		last := len(writers) - 1
		if last < 0 {
			return bufio.NewWriter(file)
		}
		w, writers = writers[last], writers[:last]
		w.Reset(file)
		return w
	}`},
}

//go:embed pages.go.txt
var pages string

const memFS = "vfs/mem_fs.go"

// fileEdits keep a file in memory as pages, which it shares with what is synced of it and with its copies.
var fileEdits = []seeded.Edit{
	{File: "vfs/pages.go", New: pages},
	{File: memFS, Old: "data       []byte", New: "data contents"},
	{File: memFS, Old: "syncedData []byte", New: "syncedData contents"},
	{File: memFS, Old: "n.mu.data = data", New: "n.mu.data.writeAt(data, 0)"},
	{File: memFS, Old: "return f.(*memFile).n.mu.data, nil", New: "return nil, ErrUnsupported"},
	{File: memFS, Old: `"%8d  ", len(f.mu.data)`, New: `"%8d  ", f.mu.data.size`},
	{File: memFS, Old: "size:    int64(len(f.n.mu.data))", New: "size: int64(f.n.mu.data.size)"},
	// Reads, writes and syncs.
	{File: memFS, Old: "f.pos >= len(f.n.mu.data)", New: "f.pos >= f.n.mu.data.size"},
	{File: memFS, Old: "copy(p, f.n.mu.data[f.pos:])", New: "f.n.mu.data.readAt(p, f.pos)"},
	{File: memFS, Old: "off >= int64(len(f.n.mu.data))", New: "off >= int64(f.n.mu.data.size)"},
	{File: memFS, Old: "copy(p, f.n.mu.data[off:])", New: "f.n.mu.data.readAt(p, int(off))"},
	{File: memFS, New: "f.n.mu.data.writeAt(p, f.pos)", Old: `if f.pos+len(p) <= len(f.n.mu.data) {
		n := copy(f.n.mu.data[f.pos:f.pos+len(p)], p)
		if n != len(p) {
			panic("stuff")
		}
	} else {
		if grow := f.pos - len(f.n.mu.data); grow > 0 {
			f.n.mu.data = append(f.n.mu.data, make([]byte, grow)...)
		}
		f.n.mu.data = append(f.n.mu.data[:f.pos], p...)
	}`},
	{File: memFS, New: "f.n.mu.data.writeAt(p, int(ofs))", Old: `for len(f.n.mu.data) < int(ofs)+len(p) {
		f.n.mu.data = append(f.n.mu.data, 0)
	}

	n := copy(f.n.mu.data[int(ofs):int(ofs)+len(p)], p)
	if n != len(p) {
		panic("stuff")
	}`},
	{File: memFS, Old: "f.n.mu.syncedData = append(f.n.mu.syncedData[:0], f.n.mu.data...)", New: "f.n.mu.syncedData.share(f.n.mu.data)"},
	// A loss of power.
	{File: memFS, Old: "newNode.mu.data = slices.Clone(f.mu.syncedData)", New: "newNode.mu.data.share(f.mu.syncedData)"},
	{File: memFS, Old: "i < len(f.mu.data)", New: "i < f.mu.data.size"},
	{File: memFS, Old: "block := f.mu.data[i:min(i+blockSize, len(f.mu.data))]", New: "block := make([]byte, blockSize)"},
	{File: memFS, Old: "grow := i + len(block) - len(newNode.mu.data); grow > 0", New: "false"},
	{File: memFS, Old: "newNode.mu.data = append(newNode.mu.data, make([]byte, grow)...)"},
	{File: memFS, Old: "copy(newNode.mu.data[i:], block)", New: "newNode.mu.data.writeAt(block[:f.mu.data.readAt(block, i)], i)"},
	{File: memFS, Old: "newNode.mu.syncedData = slices.Clone(newNode.mu.data)", New: "newNode.mu.syncedData.share(newNode.mu.data)"},
	// A file counts its names: those in folders, and those in what is synced of folders.
	{File: memFS, Old: "type memNode struct {", New: "type memNode struct {\nnames int"},
	{File: memFS, Old: "&memNode{isDir: f.isDir}", New: "&memNode{isDir: f.isDir, names: 2}"},
	{File: memFS, Old: "\t\t\tn := &memNode{}", New: "n := &memNode{names: 1}\ndir.children[frag].unlink()"},
	{File: memFS, Old: "oserror.ErrExist,\n\t\t\t\t}\n\t\t\t}", New: "oserror.ErrExist,\n}\n}\nn.names++"},
	{File: memFS, Old: "name\")\n\t\t\t}\n\t\t\tdir.children[frag] = n", New: "name\")\n}\ndir.children[frag].unlink()\ndir.children[frag] = n"},
	{File: memFS, Old: "return errNotEmpty\n\t\t\t}", New: "return errNotEmpty\n}\nchild.unlink()"},
	{File: memFS, Old: "f.n.syncedChildren = maps.Clone(f.n.children)", New: "f.n.syncChildren()"},
	{File: memFS, Old: "\tf.n = nil", New: "f.n.freeIfUnused()\nf.n = nil"},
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
	files, err := seeded.Apply(dir, slices.Concat(pebbleEdits, fileEdits))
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
