package runs

import (
	"bytes"
	"slices"
	"sort"
)

// A piece is the rows of a file within a span. Pieces, runs and stacks are never changed, so views share them.
type piece struct {
	Span
	file  *file
	bytes int64 // about its share of the file
}

func (p *piece) kind() int { return kindOf(p.file.bounds.Start) }

// A run is pieces that do not overlap, in order. All the pieces of a file are in one run.
type run struct {
	number int64 // a newer run of its kind has a greater one
	pieces []*piece
}

// find is the index of the first piece that ends after a key.
func (r *run) find(key []byte) int {
	return sort.Search(len(r.pieces), func(i int) bool { return bytes.Compare(key, r.pieces[i].End) < 0 })
}

func (r *run) overlapping(s Span) []*piece {
	if s.empty() {
		return nil
	}
	rest := r.pieces[r.find(s.Start):]
	return rest[:sort.Search(len(rest), func(i int) bool { return !below(rest[i].Start, s.End) })]
}

func (r *run) bytes() (sum int64) {
	for _, p := range r.pieces {
		sum += p.bytes
	}
	return sum
}

// with adds pieces that overlap none of the run's.
func (r *run) with(pieces ...*piece) *run {
	r = &run{r.number, slices.Clone(r.pieces)}
	for _, p := range pieces {
		r.pieces = slices.Insert(r.pieces, r.find(p.Start), p)
	}
	return r
}

// without may read the two files at the ends of the span.
func (r *run) without(s Span) *run {
	hit := r.overlapping(s)
	if len(hit) == 0 {
		return r
	}
	at, first, last := r.find(s.Start), hit[0], hit[len(hit)-1]
	var left []*piece
	if bytes.Compare(first.Start, s.Start) < 0 {
		left = first.file.part(Span{first.Start, bytes.Clone(s.Start)})
	}
	if s.End != nil && below(s.End, last.End) {
		left = append(left, last.file.part(Span{bytes.Clone(s.End), last.End})...)
	}
	return &run{r.number, slices.Concat(r.pieces[:at], left, r.pieces[at+len(hit):])}
}

// A stack is runs of one kind, from the oldest on. None is empty.
type stack []*run

func (st stack) overlapping(s Span) (pieces []*piece) {
	for _, r := range st {
		pieces = append(pieces, r.overlapping(s)...)
	}
	return pieces
}

func (st stack) edited(edit func(*run) *run) (next stack) {
	for _, r := range st {
		if r = edit(r); len(r.pieces) > 0 {
			next = append(next, r)
		}
	}
	return next
}

// with adds a piece to the run at an index. Just beyond either end, that is a new run.
func (st stack) with(p *piece, at int) stack {
	switch {
	case len(st) == 0:
		return stack{{0, []*piece{p}}}
	case at < 0:
		return append(stack{{st[0].number - 1, []*piece{p}}}, st...)
	case at == len(st):
		return append(slices.Clip(st), &run{st[at-1].number + 1, []*piece{p}})
	}
	st = slices.Clone(st)
	st[at] = st[at].with(p)
	return st
}

// deepestFor is the least index at which nothing would lie on top of a piece.
func (st stack) deepestFor(p *piece) int {
	at := len(st)
	for at > 0 && len(st[at-1].overlapping(p.Span)) == 0 {
		at--
	}
	return at
}

// numbered is the runs from one number to another.
func (st stack) numbered(first, last int64) stack {
	return slices.DeleteFunc(slices.Clone(st), func(r *run) bool { return r.number < first || r.number > last })
}
