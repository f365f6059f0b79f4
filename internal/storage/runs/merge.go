package runs

import (
	"bytes"
	"cmp"
	"context"
	"iter"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
)

// Rewriting is the category of the files that hold no new row. The file system may pace their writes.
const Rewriting vfs.DiskWriteCategory = "runs-merge"

// shortMergeRate is how many bytes a second are spent, on average, on looking for room among [Config.Mutable].
const shortMergeRate = 1 << 20

// A merge moves the rows of some neighbouring runs into the oldest of them, a file at a time and in the order
// of their keys. Each step leaves whole runs with the same rows as before. So a merge needs little room, can wait
// for a smaller one, and has nothing to resume after a crash.
type merge struct {
	kind           int
	oldest, newest int64 // its runs' numbers
	bytes          int64 // of those, as it began
	from           []byte
	ended          bool
}

// tiers divides runs into neighbours of about one size, from the oldest on. A tier ends with the
// last run that is nearly as large as any that is left, so a small run between two large ones goes with those.
func (s *Store) tiers(runs stack, fan int) iter.Seq[stack] {
	sizes := make([]int64, len(runs))
	for i, r := range runs {
		sizes[i] = max(r.bytes(), s.cfg.FileBytes/256) // below this, a file costs more than its bytes
	}
	return func(yield func(stack) bool) {
		for len(runs) > 0 {
			end := len(runs)
			for least := slices.Max(sizes) * 3 / int64(2*fan); sizes[end-1] < least; {
				end--
			}
			if !yield(runs[:end]) {
				return
			}
			runs, sizes = runs[end:], sizes[end:]
		}
	}
}

// Debt is how many merges some kind needs beyond those that are under way and those that gather meanwhile.
// Were it counted in runs, the end of one merge would take it from its worst to none, and admission would swing with it.
func (s *Store) Debt() int { return s.current.Load().debt }

func (s *Store) debtOf(v *View) (most int) {
	for kind, runs := range &v.kinds {
		debt, fan := 0, s.cfg.Fan(byte(kind))
		for tier := range s.tiers(runs, fan) {
			debt += max(0, len(tier)-3*fan)
		}
		most = max(most, (debt+fan-1)/fan)
	}
	return most
}

// plan begins a merge in each tier that has enough runs which are in none.
func (s *Store) plan(v *View, room Room) {
	for kind := range kinds {
		runs := s.affordable(v, kind, room)
		busy := slices.ContainsFunc(runs, func(r *run) bool { return s.merging(kind, r) })
		if s.cfg.mutable(kind) && !busy && s.dueForFullMerge(kind, runs, room) {
			s.merges, s.fullMerges[kind] = append(s.merges, s.newMerge(kind, runs)), time.Now()
		}
		fan := s.cfg.Fan(byte(kind))
		for tier := range s.tiers(runs, fan) {
			free := 0
			for i, r := range tier {
				if free++; s.merging(kind, r) {
					free = 0
				} else if free == fan {
					s.merges, free = append(s.merges, s.newMerge(kind, tier[i+1-fan:i+1])), 0
				}
			}
		}
	}
}

// dueForFullMerge bounds the room that replaced rows take, of which tiers alone would keep several copies. The newer
// runs may have replaced all of the oldest once they are as large. But a small row can also replace a large one, which
// only a merge shows. So a disk that is short of room looks now and then.
func (s *Store) dueForFullMerge(kind int, runs stack, room Room) bool {
	if len(runs) < 2 {
		return false
	}
	oldest, newer := runs[0].bytes(), int64(0)
	for _, r := range runs[1:] {
		newer += r.bytes()
	}
	rest := time.Minute + time.Duration(oldest/shortMergeRate)*time.Second
	return newer >= max(oldest, 4*s.cfg.FileBytes) || room.Short && runs.pinnedFrom(nil) == 0 && time.Since(s.fullMerges[kind]) >= rest
}

func (s *Store) merging(kind int, r *run) bool {
	return slices.ContainsFunc(s.merges, func(m *merge) bool { return m.kind == kind && m.oldest <= r.number && r.number <= m.newest })
}

// newMerge passes over the oldest run's large pieces that come before all other rows, as after a restart in mid-merge.
func (s *Store) newMerge(kind int, runs stack) *merge {
	m := &merge{kind: kind, oldest: runs[0].number, newest: runs[len(runs)-1].number}
	for i, r := range runs {
		for _, p := range r.pieces {
			if m.bytes += p.bytes; (i > 0 || p.bytes < s.cfg.FileBytes/4) && below(p.Start, m.from) {
				m.from = p.Start
			}
		}
	}
	return m
}

// Room says how much a step may write.
type Room struct {
	Bytes int64
	Short bool // so files with few dead rows are worth rewriting
	// Pressed says that turns are held back, or soon will be, so that dead rows are worth looking for: see survey.go.
	Pressed bool
	// Lasting is how much may be written in place of files that stay: see [View.Pin].
	Lasting int64
}

// Step writes one file of the smallest merges that are due, or else rewrites one that is largely dead.
// It reports whether there was such work. The result lasts once the list is saved: see [Store.Unsaved].
func (s *Store) Step(ctx context.Context, room Room) (worked bool, err error) {
	defer hold(s.working)()
	v := s.View()
	defer v.Release()
	if room.Short {
		if worked, err = s.reclaim(ctx, v, room); worked {
			return true, err
		}
	}
	if room.Pressed && s.Debt() == 0 {
		if worked, err = s.surveyOne(ctx, v, room); worked {
			return true, err
		}
	}
	s.pacer.earn(len(s.merges), 0)
	s.plan(v, room)
	if next := s.choose(v, room); len(next) > 0 {
		return true, s.advanceAll(ctx, v, next)
	}
	if worked, err = s.reclaim(ctx, v, room); worked || !room.Pressed {
		return worked, err
	}
	return s.surveyOne(ctx, v, room)
}

// choose gives the smallest merge, or several if one at a time is too slow, as far as they fit the room together.
func (s *Store) choose(v *View, room Room) (chosen []*merge) {
	slices.SortStableFunc(s.merges, func(a, b *merge) int { return cmp.Compare(a.bytes, b.bytes) })
	most := 1
	if s.behindBy(sharedSlacks) {
		most = s.cfg.Mergers
	}
	for _, m := range s.merges {
		pinned := m.pinnedIn(v)
		if pinned > room.Lasting {
			continue
		}
		room.Lasting -= pinned
		if room.Bytes -= min(m.bytes, s.cfg.FileBytes); room.Bytes < 0 {
			break
		}
		if chosen = append(chosen, m); len(chosen) >= most {
			break
		}
	}
	return chosen
}

// advanceAll writes a file of each. No run is in two merges, so they do not disturb each other.
func (s *Store) advanceAll(ctx context.Context, v *View, merges []*merge) error {
	var all errgroup.Group
	for _, m := range merges {
		all.Go(func() error { return s.advance(ctx, v, m) })
	}
	err := all.Wait()
	s.merges = slices.DeleteFunc(s.merges, func(m *merge) bool { return m.ended })
	return err
}

func (s *Store) advance(ctx context.Context, v *View, m *merge) error {
	inputs := v.kinds[m.kind].numbered(m.oldest, m.newest)
	// A deletion must stay for as long as an older row may lie under it.
	keepDeletions := v.beneath || len(v.kinds[m.kind].numbered(math.MinInt64, m.oldest-1)) > 0
	var rows merger
	defer rows.release()
	f, err := s.rewrite(func(w *fileWriter) error {
		for rows.addRuns(inputs, Span{Start: m.from}); rows.valid() && !w.full(); rows.next() {
			top, size := rows.top(), w.file.size
			if top.deleted && !keepDeletions {
				continue
			}
			if err := w.copy(ctx, top.row, top.source); err != nil {
				return err
			}
			if w.file.size > size {
				s.pace(ctx, w.file.size-size)
			}
		}
		return rows.err
	})
	if err != nil {
		return err
	}
	done := Span{Start: m.from}
	if rows.valid() {
		done.End = bytes.Clone(rows.top().key)
	}
	read := inputs.overlapping(done)
	for _, p := range read {
		if f != nil {
			f.purged = min(f.purged, p.file.purged)
		}
	}
	if !s.replace(f, func(next *View) bool {
		rest := next.kinds[m.kind].numbered(m.oldest, m.newest)
		if !slices.Equal(rest.overlapping(done), read) {
			return false
		}
		next.kinds[m.kind] = next.kinds[m.kind].edited(func(r *run) *run {
			if at := slices.Index(rest, r); at == 0 && f != nil {
				return r.without(done).with(f.whole())
			} else if at >= 0 {
				return r.without(done)
			}
			return r
		})
		return true
	}) {
		return nil
	}
	m.from, m.ended = done.End, done.End == nil
	return nil
}

// rewrite returns the file that fill writes, or nil if that has no row.
func (s *Store) rewrite(fill func(*fileWriter) error) (*file, error) {
	w := s.newFileWriter(Rewriting)
	if err := fill(w); err != nil {
		w.discard()
		return nil, err
	}
	return w.finish()
}

func (w *fileWriter) copy(ctx context.Context, r row, from interface{ value() ([]byte, error) }) error {
	value, err := from.value()
	if err == nil {
		err = w.add(r.key, value, r.deleted)
	}
	if err == nil && len(w.pending) == 0 {
		err = ctx.Err()
	}
	return err
}

// replace shows readers a view with the same rows, some of them in a new file, which may be nil. A step reads
// without a lock, so edit must refuse if a span has since been deleted from what it read, or those rows would come back.
func (s *Store) replace(f *file, edit func(next *View) bool) bool {
	defer hold(s.editing)()
	next := s.current.Load().clone()
	if !edit(next) {
		if f != nil {
			f.remove()
		}
		return false
	}
	if s.unsaved.Add(1); f != nil {
		s.unsaved.Add(f.size)
		s.rewritten.Add(f.size)
	}
	s.install(next)
	return true
}
