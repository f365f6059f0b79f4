package runs

import (
	"bytes"
	"context"
	"math"
	"slices"
	"sort"
)

// Purge rewrites each file that has a dead row in these spans: one that has been cut out of its pieces, or replaced or deleted
// by a newer run. The old files go once the list is saved, and older views are released. Calls must not overlap.
// It calls makeRoom before each file, which may save the list or wait.
func (s *Store) Purge(ctx context.Context, spans []Span, makeRoom func() error) error {
	s.purging.Store(true)
	defer s.purging.Store(false)
	spans, number := union(spans), s.purges.Add(1)
	for ctx.Err() == nil {
		if err := makeRoom(); err != nil {
			return err
		}
		if worked, err := s.purgeOne(ctx, spans, number); !worked || err != nil {
			return err
		}
	}
	return ctx.Err()
}

// purgeOne takes the oldest file first, so that the deletions in newer ones have nothing left to hide.
// Merges go on between two calls. Their files owe a purge if any that they were made from did.
func (s *Store) purgeOne(ctx context.Context, spans []Span, number uint64) (worked bool, err error) {
	defer hold(s.working)()
	v := s.View()
	defer v.Release()
	for p, r := range v.pieces() {
		if f := p.file; f.purged < number {
			dead, err := newSieve(v, r, f, spans).anyDead(ctx)
			if dead {
				return true, s.sift(ctx, newSieve(v, r, f, spans), number)
			} else if err == nil {
				f.purged = number
			}
			return true, err
		}
	}
	return false, nil
}

// reclaim rewrites the file that gives back most, if half of it has been cut out, or an eighth when room is short.
func (s *Store) reclaim(ctx context.Context, v *View, room Room) (worked bool, err error) {
	var best *sieve
	// A merge frees a file only once it is past all of it, and may not have the room to get there.
	tight := room.Bytes < 3*s.cfg.FileBytes
	placements, most := v.placements(), int64(blockSize) // a piece's size is no more exact
	for p, r := range v.pieces() {
		if p.file.pinned() {
			continue
		}
		live := placements[p.file].bytes()
		dead := p.file.size - live
		if dead > most && live <= room.Bytes && (dead >= live || room.Short && 7*dead >= live) && (tight || !s.merging(p.kind(), r)) {
			best, most = newSieve(v, r, p.file, nil), dead
		}
	}
	if best == nil {
		return false, nil
	}
	return true, s.sift(ctx, best, best.file.purged)
}

// sift replaces a file by one with the rows that a sieve keeps.
func (s *Store) sift(ctx context.Context, sv *sieve, purged uint64) error {
	f, err := s.rewrite(func(w *fileWriter) error {
		c := runCursor{run: sv.live}
		r, err := c.seek(nil)
		for ; r.key != nil; r, err = c.next() {
			dead, err := sv.hidden(r)
			if !dead && err == nil {
				err = w.copy(ctx, r, &c)
			}
			if err != nil {
				return err
			}
		}
		return err
	})
	if err != nil {
		return err
	}
	var pieces []*piece // other files' may lie between them
	if f != nil {
		f.purged, f.surveyed = purged, sv.file.surveyed
		for _, p := range sv.live.overlapping(f.bounds) {
			pieces = append(pieces, f.part(p.within(f.bounds))...)
		}
		pieces[0].bytes += max(0, f.size-placement{pieces: pieces}.bytes()) // none of it is dead
	}
	s.replace(f, func(next *View) bool {
		runs, same := &next.kinds[kindOf(sv.file.bounds.Start)], false
		*runs = runs.edited(func(r *run) *run {
			if own, others := r.partedBy(sv.file); slices.Equal(own.pieces, sv.live.pieces) {
				r, same = others.with(pieces...), true
			}
			return r
		})
		return same
	})
	return nil
}

func (r *run) partedBy(f *file) (own, others *run) {
	own, others = &run{number: r.number}, &run{number: r.number}
	for _, p := range r.pieces {
		if p.file == f {
			own.pieces = append(own.pieces, p)
		} else {
			others.pieces = append(others.pieces, p)
		}
	}
	return own, others
}

// A sieve finds the dead rows of a file within some spans. It is asked in the order of their keys.
type sieve struct {
	file         *file
	live         *run // the file's pieces
	older, newer stack
	beneath      bool

	spans   []Span // from the one that the last key was in, or before
	entered bool   // above is in the first of those
	above   merger // of newer
}

func newSieve(v *View, r *run, f *file, spans []Span) *sieve {
	runs := v.kinds[kindOf(f.bounds.Start)]
	live, _ := r.partedBy(f)
	return &sieve{
		file: f, live: live, beneath: v.beneath,
		older: runs.numbered(math.MinInt64, r.number-1), newer: runs.numbered(r.number+1, math.MaxInt64),
		spans: spans[sort.Search(len(spans), func(i int) bool { return below(f.bounds.Start, spans[i].End) }):],
	}
}

// hidden reports whether a row of the pieces is in a span, and makes no difference to any reader.
func (sv *sieve) hidden(r row) (bool, error) {
	for len(sv.spans) > 0 && !below(r.key, sv.spans[0].End) {
		sv.spans, sv.entered = sv.spans[1:], false
	}
	if len(sv.spans) == 0 || !sv.spans[0].contains(r.key) {
		return false, nil
	}
	above := &sv.above
	if !sv.entered {
		sv.entered = true
		above.reset()
		above.addRuns(sv.newer, Span{r.key, sv.spans[0].End})
	}
	for above.valid() && below(above.top().key, r.key) {
		above.next()
	}
	if replaced := above.valid() && bytes.Equal(above.top().key, r.key); replaced || above.err != nil || !r.deleted || sv.beneath {
		return replaced, above.err
	}
	_, under, err := sv.older.get(r.key, AtOnce)
	return under != Present && err == nil, err
}

func (sv *sieve) anyDead(ctx context.Context) (bool, error) {
	all := &run{pieces: []*piece{sv.file.whole()}}
	for _, span := range sv.spans {
		if !below(span.Start, sv.file.bounds.End) {
			break
		}
		c := runCursor{run: all, limit: span.End}
		r, err := c.seek(span.Start)
		for ; r.key != nil && ctx.Err() == nil; r, err = c.next() {
			if at := sv.live.find(r.key); at == len(sv.live.pieces) || !sv.live.pieces[at].contains(r.key) {
				return true, nil
			} else if dead, err := sv.hidden(r); dead || err != nil {
				return dead, err
			}
		}
		if err != nil {
			return false, err
		}
	}
	return false, ctx.Err()
}
