package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/base/wake"
	"github.com/keelhaul/keelhaul/internal/storage/runs"
	"github.com/keelhaul/keelhaul/internal/storage/wal"
)

// stallAfter is how long a write may take before the node gives up its shards.
const stallAfter = 2 * time.Second

// guard stands between the store and the file system, and sees every write and read.
//
// Pebble has no way to stop on a write error. If its manifest fails it
// panics or exits, with locks held; if a flush fails it retries for ever, even
// inside Open. So the guard never shows it one. It reports the error to the
// disk, and from then on drops all changes and calls them done. Pebble runs on
// against nothing until it is closed, and the folder stays as it was at the
// moment of failure. That is safe because nobody takes Pebble's word for
// durability: [Disk.Sync] asks afterwards whether the disk has failed.
type guard struct {
	vfs.FS
	fail     func(error)
	failed   <-chan struct{}
	logSyncs prometheus.Observer
	queue    atomic.Pointer[admission.Queue] // see [Disk.PaceBy]
	log      atomic.Pointer[wal.Log]         // nil during replay
	headroom atomic.Pointer[headroom]        // nil until the store has started, which must not wait for room
	reads    readWatch

	tableSyncs tableSyncs
	debt       *debt
	flush      atomic.Pointer[flushPace] // of the latest
	mergesLate func() bool               // see [runs.Store.Late]

	mu      sync.Mutex
	writes  uint64
	pending map[uint64]time.Time // when each write in progress began
}

func newGuard(files vfs.FS, fail func(error), failed <-chan struct{}, logSyncs prometheus.Observer, limit env.FileLimit) *guard {
	return &guard{FS: files, fail: fail, failed: failed, logSyncs: logSyncs, tableSyncs: newTableSyncs(limit), pending: map[uint64]time.Time{}}
}

// change runs one change to the file system, unless the disk has failed.
func (g *guard) change(verb, path string, do func() error) {
	if g.dead() {
		return
	}
	g.mu.Lock()
	g.writes++
	write := g.writes
	g.pending[write] = time.Now()
	g.mu.Unlock()

	err := do()

	g.mu.Lock()
	delete(g.pending, write)
	g.mu.Unlock()
	if err != nil {
		if pathErr, ok := errors.AsType[*fs.PathError](err); ok {
			err = pathErr.Err
		}
		g.fail(fmt.Errorf("cannot %s %s: %w", verb, g.PathBase(path), err))
	}
}

func (g *guard) dead() bool {
	select {
	case <-g.failed:
		return true
	default:
		return false
	}
}

func (g *guard) stalled() bool {
	now := time.Now()
	return wake.Blocked(func() bool { return g.stalledAt(now) || g.reads.stalledAt(now) })
}

// stalledAt reports whether a write that is still under way was overdue at that time.
func (g *guard) stalledAt(then time.Time) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, began := range g.pending {
		if then.Sub(began) >= stallAfter {
			return true
		}
	}
	return false
}

// open guards a file that is opened for writing. If the disk has failed, the
// file is a stand-in that nothing will be written to.
func (g *guard) open(verb, path string, c vfs.DiskWriteCategory, open func() (vfs.File, error)) (vfs.File, error) {
	file := vfs.NewMemFile(nil)
	g.change(verb, path, func() error {
		f, err := open()
		if err == nil {
			file = f
		}
		return err
	})
	guarded := &guardedFile{File: file, guard: g, path: path, returned: time.Now()}
	if c == flushing {
		guarded.flush = g.flush.Load()
	}
	switch {
	case holdsRows(path):
		return &tableFile{guardedFile: guarded}, nil
	case strings.HasSuffix(path, copySuffix):
		return afterTables{guarded}, nil
	}
	return guarded, nil
}

func (g *guard) Create(path string, c vfs.DiskWriteCategory) (vfs.File, error) {
	// Pebble creates a manifest and then a marker that names it, and syncs their
	// directory once, after both. A power cut may keep the marker alone.
	if strings.HasPrefix(g.PathBase(path), "marker.") {
		dir, _ := g.OpenDir(g.PathDir(path)) // errors go to g.fail
		_, _ = dir.Sync(), dir.Close()
	}
	// Pebble creates a log of its own even if it is told to write none.
	if c == "pebble-wal" {
		return discardedFile{vfs.NewMemFile(nil)}, nil
	}
	file, err := g.open("create", path, c, func() (vfs.File, error) { return g.FS.Create(path, c) })
	slicer := admission.Slicer{Queue: g.queue.Load()}
	afterFlush := func(bytes int) { g.flush.Load().goFirst(bytes) }
	background := func(bytes int) { afterFlush(bytes); slicer.Step() }
	switch c {
	case "pebble-compaction":
		spread := g.debt.spread(func() int64 { return int64(g.log.Load().Written()) })
		slicer.Late = g.debt.near
		file = &pacedFile{file, func(bytes int) { spread(bytes); background(bytes) }}
		if h := g.headroom.Load(); h != nil {
			file = &compactedFile{File: file, headroom: h}
		}
	case runs.Rewriting:
		slicer.Late = g.mergesLate
		file = &pacedFile{file, background}
	case Receiving:
		file = &pacedFile{file, afterFlush}
	case detaching:
		file = &pacedFile{neverSynced{file}, background}
	case flushing:
		if slicer.Queue != nil { // before that there may be no log
			slicer.Late = g.flush.Load().late
			file = &pacedFile{file, func(int) { slicer.Step() }}
		}
	}
	return file, err
}

func (g *guard) OpenReadWrite(path string, c vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return g.open("open", path, c, func() (vfs.File, error) { return g.FS.OpenReadWrite(path, c, options...) })
}

func (g *guard) OpenDir(path string) (vfs.File, error) {
	return g.open("open", path, "", func() (vfs.File, error) { return g.FS.OpenDir(path) })
}

// Open is slow on purpose for a failed disk's tables. Those whose writes were dropped
// cannot be read, and Pebble retries a compaction of them without a pause.
func (g *guard) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	if g.dead() && strings.HasSuffix(path, ".sst") {
		time.Sleep(20 * time.Millisecond)
	}
	defer g.reads.end(g.reads.begin())
	file, err := g.FS.Open(path, options...)
	if err != nil {
		return nil, err
	}
	return &watchedFile{file, &g.reads}, nil
}

func (g *guard) Rename(old, path string) error {
	g.change("rename", old, func() error { return g.FS.Rename(old, path) })
	return nil
}

// Link and Remove show their errors, which Pebble copes with: it copies what it
// cannot link, and a file that it cannot remove is only litter.
//
// Pebble links only a table that it ingests, and then removes the original. To move it
// does the same, also on a file system without links, where each flush would be written twice.
func (g *guard) Link(old, path string) (err error) {
	g.change("link", path, func() error { err = g.FS.Rename(old, path); return nil })
	return err
}

func (g *guard) Remove(path string) (err error) {
	g.change("remove", path, func() error { err = g.FS.Remove(path); return nil })
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (g *guard) Unwrap() vfs.FS { return g.FS }

type guardedFile struct {
	vfs.File
	guard *guard
	path  string

	flush    *flushPace // of which it is a file, if any
	returned time.Time  // when its last change did
}

func (f *guardedFile) change(verb string, do func() error) {
	called := time.Now()
	f.guard.change(verb, f.path, do)
	if f.flush != nil {
		f.flush.noteTimes(time.Since(called), called.Sub(f.returned))
		f.returned = time.Now()
	}
}

func (f *guardedFile) Write(p []byte) (int, error) {
	f.change("write", func() error { _, err := f.File.Write(p); return err })
	return len(p), nil
}

func (f *guardedFile) WriteAt(p []byte, offset int64) (int, error) {
	f.change("write", func() error { _, err := f.File.WriteAt(p, offset); return err })
	return len(p), nil
}

func (f *guardedFile) Sync() error {
	f.change("sync", f.File.Sync)
	return nil
}

func (f *guardedFile) SyncData() error {
	if strings.HasSuffix(f.path, ".log") {
		defer prometheus.NewTimer(f.guard.logSyncs).ObserveDuration()
	}
	f.change("sync", f.File.SyncData)
	return nil
}

func (f *guardedFile) SyncTo(length int64) (full bool, _ error) {
	f.change("sync", func() (err error) { full, err = f.File.SyncTo(length); return err })
	return full, nil
}

func (f *guardedFile) Close() error {
	if err := f.File.Close(); err != nil {
		f.guard.fail(fmt.Errorf("cannot close %s: %w", f.guard.PathBase(f.path), err))
	}
	return nil
}

// neverSynced is a file that no start needs.
type neverSynced struct{ vfs.File }

func (neverSynced) Sync() error     { return nil }
func (neverSynced) SyncData() error { return nil }

type discardedFile struct{ vfs.File }

func (discardedFile) Write(p []byte) (int, error) { return len(p), nil }
