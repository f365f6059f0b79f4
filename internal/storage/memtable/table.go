// Package memtable holds a store's latest writes in memory, and shows them
// on top of its older rows. It does no I/O of its own.
//
// A memtable in an LSM tree keeps every write. This one keeps every row: a write takes the place of the
// one before, unless a [View] still sees that. So a busy actor's head is there once, and is written out once.
//
// A write costs one look in a hash table. Rows are put in order only for whoever scans them: see [order].
//
// Writes gather in the active [Window]. [Table.Freeze] begins another. The owner then gives the frozen
// one's rows to the tree, and calls [Table.Retire].
package memtable

import (
	"bytes"
	"io"
	"math/bits"
	"sync"
	"sync/atomic"
)

// Table is a memtable. All its methods may be called concurrently, but Freeze and Retire not with each other.
//
// Shards are applied side by side, so the rows are divided among locks. A batch has all the locks that it needs
// before it numbers its writes, and gives up each only when it is done with it. So whoever has seen one of
// its writes, or holds a view with a later number, waits for the others.
//
// But a Get of a row that the table lacks takes no lock, so it waits for no writer that has lost its processor.
// It comes before the batches under way. Only those writes of a batch that are in the last stripe can be seen
// before all are done, so whoever reads there sends the Gets that follow to the locks: see [Table.lockToRead].
type Table struct {
	locks [stripes]struct {
		sync.Mutex
		_ [56]byte // a cache line each
	}
	deletionCost int64

	unlocked atomic.Pointer[[2]*Window] // active and frozen, for those who hold no lock
	exposed  atomic.Uint64              // a bit for each stripe whose latest batch may have been seen in part

	mu             sync.Mutex // comes after locks
	active, frozen *Window    // changed under all the locks
	retired        []*Window  // those that views keep in memory
}

// maxDeletions is about how many spans fill a window. To add one takes time in proportion to those that are there.
const maxDeletions = 8192

// New returns an empty table, whose owner means to freeze windows at about that size.
func New(windowBytes int64) *Table {
	t := &Table{deletionCost: windowBytes / maxDeletions}
	t.setWindows(newWindow(), nil)
	return t
}

func (t *Table) setWindows(active, frozen *Window) {
	t.active, t.frozen = active, frozen
	t.unlocked.Store(&[2]*Window{active, frozen})
}

const allSliced = 1<<partsPerKind - 1

func (t *Table) lock(sliced uint64) {
	for ; sliced != 0; sliced &= sliced - 1 {
		t.locks[bits.TrailingZeros64(sliced)].Lock()
	}
	t.locks[stripes-1].Lock()
}

// lockToRead takes a stripe's lock.
func (t *Table) lockToRead(stripe int) {
	t.locks[stripe].Lock()
	if stripe == stripes-1 {
		t.exposed.Store(allSliced)
	}
}

func (t *Table) unlockSliced(sliced uint64) {
	for ; sliced != 0; sliced &= sliced - 1 {
		t.locks[bits.TrailingZeros64(sliced)].Unlock()
	}
}

func (t *Table) unlockAll() {
	t.locks[stripes-1].Unlock()
	t.unlockSliced(allSliced)
}

// Apply shows a batch's writes to readers, all at once.
func (t *Table) Apply(b *Batch) {
	if b.deletes {
		t.lock(allSliced)
		t.write(b, t.number(b), 0, stripes)
		t.unlockAll()
	} else if !b.Empty() {
		// Nearly every batch needs the last stripe, for a row or two. So those go first.
		t.lock(b.sliced)
		if t.exposed.Load()&b.sliced != 0 {
			t.exposed.And(^b.sliced)
		}
		seq := t.number(b)
		t.write(b, seq, stripes-1, stripes)
		t.locks[stripes-1].Unlock()
		if b.sliced != 0 {
			t.write(b, seq, 0, stripes-1)
			t.unlockSliced(b.sliced)
		}
	}
}

// number returns the number before those of a batch's writes, and notes the views that must not see them.
func (t *Table) number(b *Batch) (seq uint32) {
	w := t.active
	w.kinds.add(b.kinds)
	t.mu.Lock()
	defer t.mu.Unlock()
	b.views = append(b.views[:0], w.views...)
	w.seq += b.count
	return w.seq - b.count
}

// write applies what a batch has for the stripes from one up to another.
func (t *Table) write(b *Batch, seq uint32, from, to int) {
	rows, ahead := &t.active.rows, &b.ahead
	for w := range b.Writes() {
		if seq++; w.Op != DeleteSpan {
			if p := partOf(w.Key); from <= p.stripe() && p.stripe() < to {
				ahead.add(&rows[p.stripe()], p.kind(), w, seq, b.views)
			}
		} else if bytes.Compare(w.Key, w.Value) < 0 {
			t.active.spanned.add(kindsOf(Span{w.Key, w.Value}))
			pieces := t.active.deleted.add(Span{bytes.Clone(w.Key), bytes.Clone(w.Value)}, seq, b.views)
			t.active.size.Add(int64(pieces)*t.deletionCost + int64(len(w.Key)+len(w.Value)))
		}
	}
	ahead.apply(b.views)
}

// Sizes is the memory that a table keeps. Each figure includes the one before.
type Sizes struct {
	Active    int64
	Unflushed int64 // with the frozen window
	Total     int64 // with the retired ones that views still read
}

// Sizes returns them as of one moment.
func (t *Table) Sizes() (s Sizes) {
	t.mu.Lock()
	defer t.mu.Unlock()
	s.Active = t.active.size.Load()
	s.Unflushed = s.Active
	if t.frozen != nil {
		s.Unflushed += t.frozen.size.Load()
	}
	s.Total = s.Unflushed
	for _, w := range t.retired {
		s.Total += w.size.Load()
	}
	return s
}

// Freeze ends the active window. No write comes between those of last, which must not
// use the table, and that end. The window that was frozen before must have been retired.
func (t *Table) Freeze(last func(*Batch)) *Window {
	b, next := new(Batch), newWindow()
	t.lock(allSliced)
	defer t.unlockAll()
	last(b)
	t.write(b, t.number(b), 0, stripes)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.setWindows(next, t.active)
	return t.frozen
}

// Retire says that the tree has the frozen window's rows.
func (t *Table) Retire() {
	t.lock(allSliced)
	defer t.unlockAll()
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.frozen.views) > 0 {
		t.retired = append(t.retired, t.frozen)
	}
	t.setWindows(t.active, nil)
}

// Get reports whether the table knows what has become of a row. If not, the tree does, at any time from
// now on. The closer is nil if the row is deleted. Otherwise the value is valid until that is closed.
func (t *Table) Get(key []byte) (value []byte, closer io.Closer, known bool) {
	p, hash := partOf(key), hashOf(key)
	exposed := t.exposed.Load()>>p.stripe()&1 != 0
	windows := t.unlocked.Load()
	frozen := windows[1]
	var v version
	if exposed || windows[0].mayKnow(p, hash) {
		t.lockToRead(p.stripe())
		v, known = t.active.latest(&t.active.rows[p.stripe()], p.kind(), key)
		if v != nil && v.size() <= largeBlock {
			c := copies.Get().(*valueCopy)
			c.value = append(c.value[:0], v.value()...)
			t.locks[p.stripe()].Unlock()
			return c.value, c, true
		}
		frozen = t.frozen
		t.locks[p.stripe()].Unlock()
	}
	if !known && frozen != nil && frozen.mayKnow(p, hash) {
		v, known = frozen.latest(&frozen.rows[p.stripe()], p.kind(), key)
	}
	if v == nil {
		return nil, nil, known
	}
	return v.value(), unchanging{}, true
}

// A valueCopy is for a row that the next write may replace where it lies.
type valueCopy struct{ value []byte }

var copies = sync.Pool{New: func() any { return &valueCopy{make([]byte, 0, 512)} }}

func (c *valueCopy) Close() error {
	copies.Put(c)
	return nil
}

type unchanging struct{}

func (unchanging) Close() error { return nil }
