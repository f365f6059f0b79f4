// Package smalldisk gives a file system in memory a size, beyond which its writes fail.
package smalldisk

import (
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A Disk counts the files below one folder. It outlasts the file systems that it wraps, as a device outlasts a power cut.
type Disk struct {
	root string

	mu         sync.Mutex
	size, peak int64
	atMost     int64 // is used: what was last counted, and all writes since
}

// New returns a disk of so many bytes.
func New(root string, size int64) *Disk { return &Disk{root: root, size: size, atMost: size} }

// Resize changes its size.
func (d *Disk) Resize(size int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.size = size
}

// Peak is the most that was in use at any count.
func (d *Disk) Peak() int64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.peak
}

// Wrap puts a file system on the disk.
func (d *Disk) Wrap(files vfs.FS) FS { return FS{files, d} }

// FS is a file system on a [Disk].
type FS struct {
	vfs.FS
	*Disk
}

// Used counts the bytes in its files.
func (f FS) Used() int64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.count()
}

func (f FS) count() int64 {
	f.atMost = f.bytesBelow(f.root)
	f.peak = max(f.peak, f.atMost)
	return f.atMost
}

func (f FS) bytesBelow(path string) (bytes int64) {
	if info, err := f.Stat(path); err == nil && !info.IsDir() {
		return info.Size()
	}
	names, _ := f.List(path) // it may have just been removed
	for _, name := range names {
		bytes += f.bytesBelow(f.PathJoin(path, name))
	}
	return bytes
}

// GetDiskUsage implements [vfs.FS].
func (f FS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.usage(f.count()), nil
}

func (f FS) usage(used int64) vfs.DiskUsage {
	used = min(used, f.size)
	return vfs.DiskUsage{AvailBytes: uint64(f.size - used), TotalBytes: uint64(f.size), UsedBytes: uint64(used)}
}

// Create implements [vfs.FS].
func (f FS) Create(path string, c vfs.DiskWriteCategory) (vfs.File, error) {
	return f.limit(f.FS.Create(path, c))
}

// OpenReadWrite implements [vfs.FS].
func (f FS) OpenReadWrite(path string, c vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return f.limit(f.FS.OpenReadWrite(path, c, options...))
}

func (f FS) limit(opened vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	info, err := opened.Stat()
	if err != nil {
		return nil, err
	}
	return &file{File: opened, on: f, size: info.Size()}, nil
}

type file struct {
	vfs.File
	on    FS
	size  int64
	wrote int64 // where the next Write begins
}

func (f *file) Write(p []byte) (int, error) {
	return f.upTo(f.wrote+int64(len(p)), func() (int, error) {
		f.wrote += int64(len(p))
		return f.File.Write(p)
	})
}

func (f *file) WriteAt(p []byte, offset int64) (int, error) {
	return f.upTo(offset+int64(len(p)), func() (int, error) { return f.File.WriteAt(p, offset) })
}

// upTo makes a write that ends at that offset, if there is room.
func (f *file) upTo(end int64, write func() (int, error)) (int, error) {
	d, growth := f.on, max(end-f.size, 0)
	d.mu.Lock()
	defer d.mu.Unlock()
	if growth > 0 && d.atMost+growth > d.size && d.count()+growth > d.size {
		return 0, syscall.ENOSPC
	}
	d.atMost, f.size = d.atMost+growth, f.size+growth
	return write()
}
