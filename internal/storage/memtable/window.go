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
	deleted deletions // changed under all of the table's locks
	kinds   kindSet   // those that have a row, or are about to
	spanned kindSet   // those that a deleted span may touch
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

// mayKnow needs no lock. If it says no, neither a row nor a deleted span has that key, but for batches under way.
func (w *Window) mayKnow(p part, hash uint32) bool {
	return w.kinds.has(p.kind()) && w.rows[p.stripe()].hashed.has(hash) || w.spanned.has(p.kind())
}

// latest reports whether the window knows what has become of a row, and returns it unless it is deleted.
func (w *Window) latest(s *stripe, kind byte, key []byte) (_ version, known bool) {
	row := s.find(kind, key, hashOf(key))
	if row == nil {
		return nil, w.deleted.hide(key, 0)
	}
	v := s.version(*row)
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

// Bytes is the size of the keys and values that [Window.Rows] yields of all kinds, and of any that went with a span.
func (w *Window) Bytes() (bytes int64) {
	for i := range w.rows {
		bytes += w.rows[i].bytes
	}
	return bytes
}

// Kinds lists those in which the window may have a row or a deleted span.
func (w *Window) Kinds() (kinds []byte) {
	for kind := range 256 {
		if w.kinds.has(byte(kind)) || len(w.Spans(KindSpan(byte(kind)))) > 0 {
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
		for p := part(kind) * partsPerKind; p < (part(kind)+1)*partsPerKind; p++ {
			rows := w.rows[p.stripe()].part(kind)
			if rows == nil {
				continue
			}
			for some := range rows.sorted() {
				for _, k := range some {
					latest := rows.version(k.id())
					latest.check()
					row := Row{latest.key(), latest.value(), latest.deleted(), latest.flags()&flagWasSet != 0}
					if !w.deleted.hide(row.Key, latest.seq()) && !yield(row) {
						return
					}
				}
			}
		}
	}
}
