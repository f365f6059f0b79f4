package memtable

import (
	"bytes"
	"iter"
	"sync/atomic"
)

// A Window is the writes between two checkpoints. Its exported methods are for one that
// is frozen and not yet retired. They may be called concurrently, and the bytes that they give never change.
type Window struct {
	rows    [stripes]stripe
	deleted deletions        // changed under all of the table's locks
	kinds   [4]atomic.Uint64 // a bit for each that has a row, or is about to
	size    atomic.Int64

	// These need the table's mu.
	seq   uint32   // of the last write
	views []uint32 // sorted
}

func newWindow() *Window {
	w := new(Window)
	for i := range w.rows {
		w.rows[i].size = &w.size
	}
	return w
}

func (w *Window) has(kind byte) bool { return w.kinds[kind/64].Load()&(1<<(kind%64)) != 0 }

// latest reports whether the window knows what has become of a row, and returns it unless it is deleted.
func (w *Window) latest(s *stripe, kind byte, key []byte) (_ version, known bool) {
	p := s.find(kind, key)
	if !p.found {
		return nil, w.deleted.hide(key, 0)
	}
	v := s.version(p.leaf.rows[p.slot])
	v.check()
	if v.deleted() || w.deleted.hide(key, v.seq()) {
		return nil, true
	}
	return v, true
}

// KindSpan is all keys of a kind.
func KindSpan(kind byte) (s Span) {
	if kind > 0 {
		s.Start = []byte{kind}
	}
	if kind < 0xff {
		s.End = []byte{kind + 1}
	}
	return s
}

// Kinds lists those in which the window may have a row or a deleted span.
func (w *Window) Kinds() (kinds []byte) {
	for kind := range 256 {
		if w.has(byte(kind)) || len(w.Spans(KindSpan(byte(kind)))) > 0 {
			kinds = append(kinds, byte(kind))
		}
	}
	return kinds
}

// Spans lists the parts of a span in which all rows from before the window are deleted, in order.
func (w *Window) Spans(within Span) []Span {
	return w.deleted.seenAt(within, everything).spans(within)
}

func (ds deletions) spans(within Span) (spans []Span) {
	for _, d := range ds {
		if d.Start = greater(d.Start, within.Start); within.End != nil {
			d.End = lesser(d.End, within.End)
		}
		if n := len(spans); n > 0 && bytes.Equal(spans[n-1].End, d.Start) {
			spans[n-1].End = d.End
		} else {
			spans = append(spans, d.Span)
		}
	}
	return spans
}

// A Row is as a window has left it.
type Row struct {
	Key, Value []byte
	Deleted    bool
	// WasSet says that the window's first write of the row set it. If it is Deleted, it may never have existed outside.
	WasSet bool
}

// Rows yields those of a kind in order, but for any that went with a span.
func (w *Window) Rows(kind byte) iter.Seq[Row] {
	return func(yield func(Row) bool) {
		var rows [leafRows]Row
		var seqs [leafRows]uint32
		for p := part(kind) * partsPerKind; p < (part(kind)+1)*partsPerKind; p++ {
			s := &w.rows[p.stripe()]
			for _, f := range s.fences(kind) {
				l := s.leaf(f.leaf)
				// In a loop of their own, a leaf's cache misses overlap.
				for i, r := range l.rows[:l.count] {
					v := s.version(r)
					rows[i], seqs[i] = Row{v.key(), v.value(), v.deleted(), v.flags()&flagWasSet != 0}, v.seq()
				}
				for i, row := range rows[:l.count] {
					s.version(l.rows[i]).check()
					if !w.deleted.hide(row.Key, seqs[i]) && !yield(row) {
						return
					}
				}
			}
		}
	}
}
