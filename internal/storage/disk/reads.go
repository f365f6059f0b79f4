package disk

import (
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// readHangsAfter is how long one read may take while others complete. It leaves time to fail over within 15 s.
const readHangsAfter = 8 * time.Second

// readWatch tells reads that hang from reads that queue. Any number may be under way, so a
// sound device that is busy can keep one waiting for seconds. But it goes on completing others.
type readWatch struct {
	mu        sync.Mutex
	count     uint64
	pending   map[uint64]time.Time // when each read in progress began
	completed time.Time            // the latest
}

func (w *readWatch) begin() (read uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.pending == nil {
		w.pending = map[uint64]time.Time{}
	}
	w.count++
	w.pending[w.count] = time.Now()
	return w.count
}

func (w *readWatch) end(read uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	delete(w.pending, read)
	w.completed = time.Now()
}

// stalledAt reports whether a read that is still under way was overdue at that time.
func (w *readWatch) stalledAt(then time.Time) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	limit := readHangsAfter
	if then.Sub(w.completed) >= stallAfter {
		limit = stallAfter
	}
	for _, began := range w.pending {
		if then.Sub(began) >= limit {
			return true
		}
	}
	return false
}

// watchedFile is open for reading.
type watchedFile struct {
	vfs.File
	reads *readWatch
}

func (f *watchedFile) Read(p []byte) (int, error) {
	defer f.reads.end(f.reads.begin())
	return f.File.Read(p)
}

func (f *watchedFile) ReadAt(p []byte, offset int64) (int, error) {
	defer f.reads.end(f.reads.begin())
	return f.File.ReadAt(p, offset)
}

func (f *watchedFile) Prefetch(offset, length int64) error {
	defer f.reads.end(f.reads.begin())
	return f.File.Prefetch(offset, length)
}

func (f *watchedFile) Stat() (vfs.FileInfo, error) {
	defer f.reads.end(f.reads.begin())
	return f.File.Stat()
}
