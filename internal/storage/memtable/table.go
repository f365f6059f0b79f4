// Package memtable holds a store's latest writes in memory, in the order of their keys, and shows
// them on top of its older rows. It does no I/O of its own.
//
// A memtable in an LSM tree keeps every write. This one keeps every row: a write takes the place of the
// one before, unless a [View] still sees that. So a busy actor's head is there once, and is written out once.
//
// Writes gather in the active [Window]. [Table.Freeze] begins another. The owner then gives the frozen
// one's rows to the tree, and calls [Table.Retire].
package memtable

import (
	"bytes"
	"io"
	"math/bits"
	"sync"
)

// Table is a memtable. All its methods may be called concurrently, but Freeze and Retire not with each other.
//
// Shards are applied side by side, so the rows are divided among locks. A batch has all the locks that it needs
// before it numbers its writes, and gives up each only when it is done with it. So whoever has seen one of
// its writes, or holds a view with a later number, waits for the others.
type Table struct {
	locks [stripes]struct {
		sync.Mutex
		_ [56]byte // a cache line each
	}
	deletionCost int64

	mu             sync.Mutex // comes after locks
	active, frozen *Window    // changed under all the locks
	retired        []*Window  // those that views keep in memory
}

// maxDeletions is about how many spans fill a window. To add one takes time in proportion to those that are there.
const maxDeletions = 8192

// New returns an empty table, whose owner means to freeze windows at about that size.
func New(windowBytes int64) *Table {
	return &Table{active: newWindow(), deletionCost: windowBytes / maxDeletions}
}

const allSliced = 1<<partsPerKind - 1

func (t *Table) lock(sliced uint64) {
	for ; sliced != 0; sliced &= sliced - 1 {
		t.locks[bits.TrailingZeros64(sliced)].Lock()
	}
	t.locks[stripes-1].Lock()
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
	for i, kinds := range b.kinds {
		if kinds&^w.kinds[i].Load() != 0 {
			w.kinds[i].Or(kinds)
		}
	}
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
	t.active, t.frozen = next, t.active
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
	t.frozen = nil
}

// Get reports whether the table knows what has become of a row. If not, the tree does, at any time from
// now on. The closer is nil if the row is deleted. Otherwise the value is valid until that is closed.
func (t *Table) Get(key []byte) (value []byte, closer io.Closer, known bool) {
	p := partOf(key)
	lock := &t.locks[p.stripe()]
	lock.Lock()
	v, known := t.active.latest(&t.active.rows[p.stripe()], p.kind(), key)
	if v != nil && v.size() <= largeBlock {
		c := copies.Get().(*valueCopy)
		c.value = append(c.value[:0], v.value()...)
		lock.Unlock()
		return c.value, c, true
	}
	if frozen := t.frozen; !known && frozen != nil {
		lock.Unlock()
		v, known = frozen.latest(&frozen.rows[p.stripe()], p.kind(), key)
	} else {
		lock.Unlock()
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
