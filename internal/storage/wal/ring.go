package wal

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/keelhaul/keelhaul/internal/base/files"
)

const (
	// A log's first segment is small, so that it opens at once and a node with little to do takes
	// little room. Each one after that is twice the last, up to [Options.SegmentBytes].
	firstSegment = 1 << 20

	// Zeros are written in pieces, since the kernel may cache one write as one large page, and
	// write all of that for each later fsync. They are fsynced often, so as not to hold up a commit.
	zerosPiece, zerosSynced = 64 << 10, 1 << 20

	nameFormat = "wal-%012d.log"
)

func (f Folder) path(segment uint64) string {
	return f.FS.PathJoin(f.Dir, fmt.Sprintf(nameFormat, segment))
}

// segments lists the numbers of the folder's segments, in order.
func (f Folder) segments() (numbers []uint64, err error) {
	names, err := f.FS.List(f.Dir)
	for _, name := range names {
		var n uint64
		if _, err := fmt.Sscanf(name, nameFormat, &n); err == nil && name == fmt.Sprintf(nameFormat, n) {
			numbers = append(numbers, n)
		}
	}
	slices.Sort(numbers)
	return numbers, err
}

// segment is one file of the log.
type segment struct {
	number uint64
	size   int64      // how much of it has blocks on the disk, and is meant to be used
	spare  int64      // how much longer a recycled file is
	file   files.File // open for writing, unless the segment has ended
}

func (s *segment) write(frame []byte) error {
	if _, err := s.file.Write(frame); err != nil {
		return err
	}
	return s.file.SyncData()
}

// lengthen makes the file of a segment that ends as long as it would be without references. It does not fsync.
func (s *segment) lengthen(written, saved int64) error {
	piece := spareZeros.Get().(*[zerosPiece]byte)
	defer spareZeros.Put(piece)
	for at, end := max(s.size+s.spare, written), written+saved; at < end; at += zerosPiece {
		clear(piece[:]) // a file may change what it is given to write
		if _, err := s.file.WriteAt(piece[:min(end-at, zerosPiece)], at); err != nil {
			return err
		}
	}
	return nil
}

// ring owns the log's files, and gets each segment ready while the one before it is in use.
// A commit never waits for that: until the next segment is ready, the present one grows.
type ring struct {
	Folder
	Options
	kept atomic.Int64 // in place of Segments

	mu       sync.Mutex
	ended    []segment     // oldest first
	released uint64        // those before this number are free
	inUse    int64         // the size of the present segment and the next
	renewAt  uint64        // segments before this number end at once, and their files are not used again
	prepared chan struct{} // closed once the next is ready; nil until it is asked for
	next     *segment
	err      error
}

// openRing makes the first segment. That is always a new file: nothing is released yet.
func openRing(f Folder, o Options, after uint64) (*ring, *segment, error) {
	r := &ring{Folder: f, Options: o}
	r.kept.Store(int64(o.Segments))
	numbers, err := f.segments()
	if err != nil {
		return nil, nil, err
	}
	for _, n := range numbers {
		info, err := f.FS.Stat(f.path(n))
		if err != nil {
			return nil, nil, err
		}
		r.ended, after = append(r.ended, segment{number: n, size: info.Size()}), max(after, n)
	}
	r.inUse = min(firstSegment, o.SegmentBytes)
	first, err := r.prepare(after+1, r.inUse, r.inUse)
	return r, first, err
}

// successor is told how far the present segment is written, and how much references have saved in it.
// If it should end there, it returns the next.
func (r *ring) successor(present *segment, written, saved int64) (*segment, error) {
	filled := written + saved // see [Reference]
	r.mu.Lock()
	defer r.mu.Unlock()
	hurry := present.number < r.renewAt
	// A free file is taken at once, for on a busy disk even a rename may take long. A new one is
	// put off, since it may never be needed.
	number, size := present.number+1, min(2*present.size, r.SegmentBytes)
	if r.prepared == nil && (hurry || filled >= present.size/2 || r.findFree(size) >= 0) {
		prepared := make(chan struct{})
		r.prepared, r.inUse = prepared, r.inUse+size
		go func() {
			defer close(prepared)
			next, err := r.prepare(number, size, expectedUse(size, written, saved))
			r.mu.Lock()
			defer r.mu.Unlock()
			r.next, r.err = next, err
		}()
	}
	// It ends a little early, so that its last frame seldom makes the file grow.
	next := r.next
	if next == nil || !hurry && filled < present.size-present.size/16 {
		return nil, r.err
	}
	r.ended = append(r.ended, segment{number: present.number, size: max(present.size+present.spare, filled)})
	r.next, r.prepared, r.inUse = nil, nil, next.size+next.spare
	return next, nil
}

// expectedUse is how much of a segment its frames will take, if references go on saving as they have.
func expectedUse(size, written, saved int64) int64 {
	return size - int64(float64(size)*float64(saved)/float64(written+saved)*7/8)
}

// awaitNext returns once no segment is being prepared.
func (r *ring) awaitNext() {
	r.mu.Lock()
	prepared := r.prepared
	r.mu.Unlock()
	if prepared != nil {
		<-prepared
	}
}

func (r *ring) renew(at uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.renewAt = at
}

// prepare returns a segment whose name and blocks are durable. So a segment that the last
// frame of another points to is never missing, unless it was lost.
func (r *ring) prepare(number uint64, size, use int64) (*segment, error) {
	path := r.path(number)
	var err error
	var spare int64
	if old, ok := r.takeFree(size); ok {
		spare = old.size % size // a file that large frames have bloated is used for as much as it counts
		size, err = old.size-spare, r.FS.Rename(r.path(old.number), path)
	} else {
		err = r.createZeroed(path, size, use)
	}
	if err != nil {
		return nil, err
	}
	if err := r.syncDir(); err != nil {
		return nil, err
	}
	file, err := r.FS.OpenReadWrite(path, files.Log)
	if err != nil {
		return nil, err
	}
	return &segment{number, size, spare, file}, nil
}

var spareZeros = sync.Pool{New: func() any { return new([zerosPiece]byte) }}

// createZeroed makes a file of that size, with zeros written to the part that will be used. The rest only has its
// blocks set aside. If a frame does come there, its fsync is slower, as for a file that grows.
func (r *ring) createZeroed(path string, size, use int64) error {
	file, err := r.FS.Create(path, files.Log)
	if err != nil {
		return err
	}
	piece := spareZeros.Get().(*[zerosPiece]byte)
	defer spareZeros.Put(piece)
	zeros := piece[:min(size, zerosPiece)]
	if use+2*zerosPiece > size || file.Preallocate(0, size) != nil {
		use = size
	} else {
		clear(zeros)
		_, err = file.WriteAt(zeros[:sector], size-sector) // blocks alone give it no size
	}
	for written := int64(0); written < use && err == nil; {
		clear(zeros) // a file may change what it is given to write
		_, err = file.Write(zeros)
		if written += int64(len(zeros)); err == nil && (written%zerosSynced == 0 || written >= use) {
			err = file.Sync()
		}
	}
	return errors.Join(err, file.Close())
}

// findFree needs the lock.
func (r *ring) findFree(size int64) int {
	return slices.IndexFunc(r.ended, func(s segment) bool { return r.renewAt <= s.number && s.number < r.released && s.size >= size })
}

// takeFree takes a released segment of at least that size out of the ring.
func (r *ring) takeFree(size int64) (_ segment, ok bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	i := r.findFree(size)
	if i < 0 {
		return segment{}, false
	}
	free := r.ended[i]
	r.inUse += free.size - size
	r.ended = slices.Delete(r.ended, i, i+1)
	return free, true
}

// release frees the segments before a number, and deletes those that are not worth keeping:
// the small ones of a log's youth, those that a huge frame has bloated, and any too many.
func (r *ring) release(before uint64) {
	var doomed []uint64
	r.mu.Lock()
	r.released = max(r.released, before)
	surplus := r.weigh(0, math.MaxUint64) - r.kept.Load()*r.SegmentBytes
	r.ended = slices.DeleteFunc(r.ended, func(s segment) bool {
		reusable := s.number >= r.renewAt && s.size >= r.SegmentBytes && s.size <= 4*r.SegmentBytes
		if s.number >= r.released || reusable && surplus <= 0 {
			return false
		}
		doomed, surplus = append(doomed, s.number), surplus-max(s.size, r.SegmentBytes)
		return true
	})
	r.mu.Unlock()
	for _, number := range doomed {
		_ = r.FS.Remove(r.path(number)) // it is only litter, and the next start tries again
	}
}

// weigh adds up the ended segments from one number up to another, each as at least a full one. It needs the lock.
func (r *ring) weigh(from, to uint64) (bytes int64) {
	for _, s := range r.ended {
		if from <= s.number && s.number < to {
			bytes += max(s.size, r.SegmentBytes)
		}
	}
	return bytes
}

func (r *ring) size() int64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	size := r.inUse
	for _, s := range r.ended {
		size += s.size
	}
	return size
}

func (r *ring) close() error {
	r.awaitNext()
	if r.next == nil {
		return nil
	}
	return r.next.file.Close()
}
