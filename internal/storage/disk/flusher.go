package disk

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/keelhaul/keelhaul/internal/base/wake"
	"github.com/keelhaul/keelhaul/internal/storage/memtable"
	"github.com/keelhaul/keelhaul/internal/storage/wal"
)

// flusher keeps a store's memtable within two windows' worth of memory: one that fills, and one that is being
// drained. Snapshots may hold a third, until the [detacher] has their rows. What the memtable does not use is the cache's.
type flusher struct {
	drain
	store   *Store
	log     *atomic.Pointer[wal.Log] // nil during replay, whose files are synced
	failure *failure
	window  int64 // the size at which one is flushed
	cache   cacheLoan
	waits   *waitMeter

	lastFlush atomic.Int64 // in milliseconds

	stop   <-chan struct{}
	wake   chan struct{}
	wanted atomic.Bool                   // a flush, however little there is
	busy   chan struct{}                 // held for a flush
	freed  atomic.Pointer[chan struct{}] // closed when memory is next given back
	ended  chan<- struct{}               // offered a value after each flush

	retired chan<- struct{}            // likewise, for the [detacher]
	current *atomic.Pointer[flushPace] // of the latest flush, for the [guard]

	draining atomic.Bool  // ended will be offered a value
	awaited  atomic.Int32 // by so many writes and callers of flush

	large    chan struct{} // held for a large write
	hasLarge atomic.Bool   // there was one since the last flush
	giveWay  func()        // to the compactions that are under way
}

func (f *flusher) crowded(s memtable.Sizes) bool { return s.Unflushed >= f.window+f.window/4 }

// pressed reports whether writes will soon have to wait for the flush. A crowded memtable
// is no such sign while the flush writes out the frozen window as fast as the next one fills.
func (f *flusher) pressed() bool {
	s := f.store.recent.Sizes()
	written := min(int64(f.current.Load().written()*float64(s.Unflushed-s.Active)), f.window/2)
	s.Unflushed -= written
	return f.crowded(s)
}

// overheld reports whether snapshots have outrun the [detacher]. Iterators hold windows too, but
// only for a moment, and one's owner may be the very writer. So those alone never make a write wait.
func (f *flusher) overheld(s memtable.Sizes) bool {
	return s.Total >= 3*f.window && s.Total-s.Unflushed > f.window && len(f.store.attached.retired()) > 0
}

// admit comes before each write, and waits while the memtable is full. That of a failed disk is never
// flushed, but nothing is synced there either, and its node is about to stop.
func (f *flusher) admit() {
	f.await(func(s memtable.Sizes) bool { return s.Unflushed >= 2*f.window || f.overheld(s) })
}

// admitLarge comes before a write that is itself much of a window, or more. Those go one at a time, or all would
// see the same room. And none joins a crowded memtable, since a drain holds three more copies of the row that it is at.
func (f *flusher) admitLarge() (done func()) {
	f.large <- struct{}{}
	f.await(func(s memtable.Sizes) bool { return f.crowded(s) || f.overheld(s) })
	f.hasLarge.Store(true)
	return func() { <-f.large }
}

// await waits while the memtable's size is too much, which must imply that it is crowded or overheld.
func (f *flusher) await(tooMuch func(memtable.Sizes) bool) {
	if !tooMuch(f.measure()) {
		return
	}
	defer f.waits.begin()()
	f.awaited.Add(1)
	defer f.awaited.Add(-1)
	for f.failure.Err() == nil {
		freed := *f.freed.Load()
		if !tooMuch(f.measure()) {
			return
		}
		select {
		case <-freed:
		case <-f.failure.failed:
		case <-f.stop:
			return
		}
	}
}

func (f *flusher) measure() memtable.Sizes {
	s := f.store.recent.Sizes()
	f.cache.cover(s.Total)
	if s.Active >= f.window {
		wake.Up(f.wake)
	}
	return s
}

// noteFreed has the writes that wait look again.
func (f *flusher) noteFreed() {
	f.measure()
	close(*f.freed.Swap(new(make(chan struct{}))))
}

// begin asks for a flush, and does not wait.
func (f *flusher) begin() {
	f.wanted.Store(true)
	wake.Up(f.wake)
}

func (f *flusher) run() {
	for {
		select {
		case <-f.wake:
		case <-f.stop:
			return
		}
		f.alone(func() error {
			wanted := f.wanted.Swap(false)
			if !wanted && f.store.recent.Sizes().Active < f.window {
				return nil
			}
			return f.flushWindow()
		})
	}
}

// flush returns once the tree has all that was committed before the call.
func (f *flusher) flush() error {
	f.awaited.Add(1)
	defer f.awaited.Add(-1)
	f.alone(f.flushWindow)
	return f.failure.Err()
}

func (f *flusher) alone(work func() error) {
	f.busy <- struct{}{}
	defer func() { <-f.busy }()
	if f.failure.Err() != nil {
		return
	}
	f.failure.failStore(work())
	f.noteFreed()
}

func (f *flusher) flushWindow() error {
	if f.hasLarge.Swap(false) {
		f.giveWay()
	}
	defer timeInto(&f.lastFlush, time.Now())
	f.draining.Store(true)
	w, entries := f.store.freeze()
	pace := f.pace(w.Bytes() + entries.bytes)
	f.current.Store(pace)
	defer pace.end()
	err := f.absorb(w, entries, pace, func() error {
		// Every batch in the window was logged first. So after this fsync it holds nothing that a crash could take from the log.
		if log := f.log.Load(); log != nil {
			f.failure.Fail(log.SyncAll())
		}
		return f.failure.Err()
	})
	f.draining.Store(false)
	if err == nil && f.failure.Err() == nil { // or the guard may have dropped its tables
		f.retire(w, entries)
	}
	return err
}

// retire follows a window's arrival in the tree.
func (f *flusher) retire(w *memtable.Window, entries *spill) {
	f.store.recent.Retire()
	f.store.attached.rebase(w, f.tree)
	entries.done()
	wake.Up(f.retired)
	wake.Up(f.ended)
}

// pace is for a flush of so many bytes. It hurries one that somebody waits for, or that writes would soon have to wait for.
func (f *flusher) pace(bytes int64) *flushPace {
	log := f.log.Load()
	if log == nil {
		return nil
	}
	// If the log grew longer than it is kept, each flush would delete segments that must then be made anew.
	from, logRoom := log.Written(), max(int64(log.Kept()-log.Length())*log.SegmentBytes, bytes/flushedPerLogged, 1)
	due := func() float64 {
		filled := float64(f.store.recent.Sizes().Active) / float64(f.window)
		return max(filled/flushDue, float64(log.Written()-from)/float64(logRoom))
	}
	return newFlushPace(bytes, due, func() bool {
		select {
		case <-f.stop:
			return true
		default:
			return f.awaited.Load() > 0 || f.pressed() || nearBrake(log)
		}
	})
}

// A cacheLoan is memory that the cache of blocks does without.
type cacheLoan struct {
	cache *pebble.Cache
	step  int64

	steps atomic.Int64
	mu    sync.Mutex
	repay []func() // one for each step
}

// cover makes the loan about so large.
func (l *cacheLoan) cover(bytes int64) {
	steps := int(bytes / l.step)
	if l.steps.Load() == int64(steps) {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.steps.Store(int64(steps)); len(l.repay) < steps; {
		l.repay = append(l.repay, l.cache.Reserve(int(l.step)))
	}
	for _, repay := range l.repay[steps:] {
		repay()
	}
	l.repay = l.repay[:steps]
}
