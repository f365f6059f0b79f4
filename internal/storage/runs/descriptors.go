package runs

import (
	"container/list"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// descriptors keeps the most recently read files open.
type descriptors struct {
	limit int

	mu   sync.Mutex
	open list.List // of *descriptor, the least recently used first
}

type descriptor struct {
	vfs.File
	of    *file
	users int // its readers, and one while it is in the list
}

func (ds *descriptors) readAt(f *file, b []byte, offset int64) error {
	d := ds.use(f, nil)
	if d == nil {
		opened, err := f.store.cfg.FS.Open(f.path())
		if err != nil {
			return err
		}
		d = ds.use(f, opened)
	}
	_, err := d.ReadAt(b, offset)
	ds.mu.Lock()
	defer ds.mu.Unlock()
	d.release()
	return err
}

// use returns the file's descriptor, if it has one or is given one.
func (ds *descriptors) use(f *file, opened vfs.File) *descriptor {
	ds.mu.Lock()
	defer ds.mu.Unlock()
	if opened != nil {
		ds.drop(f)
		if ds.open.Len() >= max(ds.limit, 1) {
			ds.dropOldest()
		}
		f.descriptor = ds.open.PushBack(&descriptor{opened, f, 1})
	} else if f.descriptor == nil {
		return nil
	}
	ds.open.MoveToBack(f.descriptor)
	d := f.descriptor.Value.(*descriptor)
	d.users++
	return d
}

func (ds *descriptors) close(f *file) {
	ds.mu.Lock()
	defer ds.mu.Unlock()
	ds.drop(f)
}

func (ds *descriptors) closeAll() {
	ds.mu.Lock()
	defer ds.mu.Unlock()
	for ds.open.Len() > 0 {
		ds.dropOldest()
	}
}

// The rest is for callers that hold the lock.

func (ds *descriptors) dropOldest() { ds.drop(ds.open.Front().Value.(*descriptor).of) }

func (ds *descriptors) drop(f *file) {
	if f.descriptor != nil {
		ds.open.Remove(f.descriptor).(*descriptor).release()
		f.descriptor = nil
	}
}

func (d *descriptor) release() {
	if d.users--; d.users == 0 {
		_ = d.Close() // it was only read
	}
}
