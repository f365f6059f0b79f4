package runs

import (
	"cmp"
	"context"
	"time"
)

// A small row may replace or delete a large one, and no run's size shows that. The two would meet in a merge only after
// many more writes, which a disk that holds turns back does not get. So such a disk surveys each kind that has new rows: it
// reads the keys of each file beside those of the newer runs, and rewrites the file if that frees enough. A step
// needs room only for the live rows of one file, and gives back more at once.
const (
	// A file is rewritten if one of so many parts of it is dead.
	worthSifting = 64
	// After a survey a kind rests twice as long as that took, and at least this long.
	leastSurveyRest = time.Second
)

// survey is where those of one kind have got to.
type survey struct {
	number   uint64 // of the last that has begun
	underWay bool
	commits  uint32        // of the kind, when it did
	complete bool          // no file was passed over for want of room, or for a pin
	took     time.Duration // its steps, so far
	next     time.Time
}

// surveyOne weighs the next file, and rewrites it if that pays. It takes the oldest
// first, so that the deletions in newer ones have nothing left to hide.
func (s *Store) surveyOne(ctx context.Context, v *View, room Room) (worked bool, err error) {
	for i := range kinds { // in turns, so that a large kind keeps no other waiting
		kind := (s.lastSurveyed + 1 + i) % kinds
		at, commits := &s.surveys[kind], v.commits[kind]
		if !at.underWay && (!at.complete || at.commits != commits) && !time.Now().Before(at.next) {
			*at = survey{number: at.number + 1, underWay: true, commits: commits, complete: true}
		}
		if !at.underWay {
			continue
		}
		for _, r := range v.kinds[kind] {
			for _, p := range r.pieces {
				if p.file.surveyed < at.number {
					s.lastSurveyed, p.file.surveyed = kind, at.number
					began := time.Now()
					err := s.siftIfWorthIt(ctx, v, r, p.file, room)
					at.took += time.Since(began)
					return true, err
				}
			}
		}
		at.underWay, at.next = false, time.Now().Add(max(leastSurveyRest, 2*at.took))
	}
	return false, nil
}

func (s *Store) siftIfWorthIt(ctx context.Context, v *View, r *run, f *file, room Room) error {
	if f.pinned() {
		s.surveys[kindOf(f.bounds.Start)].complete = false
		return nil
	}
	all := []Span{f.bounds}
	live, err := newSieve(v, r, f, all).liveBytes(ctx)
	if err != nil || f.size-live < max(f.size/worthSifting, blockSize) {
		return err
	} else if live > room.Bytes {
		s.surveys[kindOf(f.bounds.Start)].complete = false
		return nil
	}
	return s.sift(ctx, newSieve(v, r, f, all), f.purged)
}

// liveBytes is about how much of the file the sieve would keep.
func (sv *sieve) liveBytes(ctx context.Context) (int64, error) {
	var all, live float64
	c := runCursor{run: sv.live}
	r, err := c.seek(nil)
	for ; r.key != nil && ctx.Err() == nil; r, err = c.next() {
		size := float64(c.weight())
		if dead, err := sv.hidden(r); err != nil {
			return 0, err
		} else if all += size; !dead {
			live += size
		}
	}
	return int64(float64(sv.live.bytes()) * live / max(all, 1)), cmp.Or(err, ctx.Err())
}

// weight is about the size of the row, for which a large value need not be read.
func (c *fileCursor) weight() int {
	if c.form == formLarge {
		return len(c.key) + largeExtent(c.stored).size
	}
	return len(c.key) + len(c.stored)
}
