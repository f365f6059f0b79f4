package memtable

import (
	"bytes"
	"slices"
	"sort"
)

// Span is the keys from Start up to, but not including, End. A nil End is no limit.
type Span struct{ Start, End []byte }

// Contains reports whether the key is in the span.
func (s Span) Contains(key []byte) bool {
	return bytes.Compare(s.Start, key) <= 0 && (s.End == nil || bytes.Compare(key, s.End) < 0)
}

// A deletion is a span, and the writes that deleted it, in order. It hides all that is older than they are.
type deletion struct {
	Span
	seqs []uint32 // replaced, and never changed
}

// deletions are in order, and do not overlap.
type deletions []deletion

// after is the first that ends after the key.
func (ds deletions) after(key []byte) int {
	return sort.Search(len(ds), func(i int) bool { return bytes.Compare(key, ds[i].End) < 0 })
}

// over returns the deletion that has the key, or nil.
func (ds deletions) over(key []byte) *deletion {
	if i := ds.after(key); i < len(ds) && bytes.Compare(ds[i].Start, key) <= 0 {
		return &ds[i]
	}
	return nil
}

// hide reports whether the key was deleted after that write.
func (ds deletions) hide(key []byte, seq uint32) bool {
	if len(ds) == 0 {
		return false
	}
	d := ds.over(key)
	return d != nil && d.seqs[len(d.seqs)-1] > seq
}

// add keeps the span's bytes. It returns how many deletions it has written.
func (ds *deletions) add(s Span, seq uint32, views []uint32) int {
	var pieces deletions
	piece := func(start, end []byte, seqs []uint32) {
		if n := len(pieces); bytes.Compare(start, end) >= 0 {
			return
		} else if n > 0 && slices.Equal(pieces[n-1].seqs, seqs) {
			pieces[n-1].End = end
		} else {
			pieces = append(pieces, deletion{Span{start, end}, seqs})
		}
	}
	first := ds.after(s.Start)
	i, at := first, s.Start
	for ; i < len(*ds) && bytes.Compare((*ds)[i].Start, s.End) < 0; i++ {
		d := (*ds)[i]
		piece(d.Start, s.Start, d.seqs)
		piece(at, d.Start, []uint32{seq})
		var seen []uint32
		for j, until := range append(slices.Clone(d.seqs[1:]), seq) {
			if seenBetween(views, d.seqs[j], until) {
				seen = append(seen, d.seqs[j])
			}
		}
		at = lesser(d.End, s.End)
		piece(greater(d.Start, s.Start), at, append(seen, seq))
		piece(s.End, d.End, d.seqs)
	}
	piece(at, s.End, []uint32{seq})
	*ds = slices.Replace(*ds, first, i, pieces...)
	return len(pieces)
}

// seenAt copies those in a span that a view sees.
func (ds deletions) seenAt(within Span, view uint32) (seen deletions) {
	for _, d := range ds[ds.after(within.Start):] {
		if within.End != nil && bytes.Compare(within.End, d.Start) <= 0 {
			break
		}
		if n := sort.Search(len(d.seqs), func(i int) bool { return d.seqs[i] > view }); n > 0 {
			seen = append(seen, deletion{d.Span, d.seqs[:n]})
		}
	}
	return seen
}

func lesser(a, b []byte) []byte {
	if bytes.Compare(a, b) <= 0 {
		return a
	}
	return b
}

func greater(a, b []byte) []byte {
	if bytes.Compare(a, b) >= 0 {
		return a
	}
	return b
}
