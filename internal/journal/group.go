package journal

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/base/limits"
)

// Group is drafts of one session that are appended together, with one lock and one answer. It is no
// transaction: they may go into several entries, in order. The zero Group is empty. It is for one goroutine at a time.
type Group struct{ *staged }

// staged is a group's drafts, from the first until all are settled.
type staged struct {
	s      *Appender
	bytes  codec.Buffer // the turns as their entry will have them, until they are appended
	turns  []stagedTurn
	extras []extra
	after  []func(error) // run before done

	times *Times // nil unless somebody wants them

	done func(error)
	// These two belong to whoever answers for the session.
	unsettled int
	err       error
}

// stagedTurn is what is left of a draft once it is encoded.
type stagedTurn struct {
	unsaved      unsavedEnd // zero if it put no row
	size, weight int
	fed          bool
	headless     bool
}

// extra is something that a turn needs in its entry, beside itself. Few have any.
type extra struct {
	turn int
	add  func(*batch) (size int)
}

var spareGroups = sync.Pool{New: func() any { return new(staged) }}

// Len is how many drafts are staged.
func (g *Group) Len() int {
	if g.staged == nil {
		return 0
	}
	return len(g.turns)
}

// Stage encodes a draft, which must not be used again, and lets its actor go on from it. The
// group must be appended before any other that has a later draft of that actor.
func (g *Group) Stage(d *Draft) {
	a, t := d.actor, d.turn
	if g.staged == nil {
		g.staged = spareGroups.Get().(*staged)
		g.s = a.s.Appender
	}
	a.advance(d)
	turn := stagedTurn{size: appendTurn(&g.bytes, t, d.encoded), weight: d.Weight(), fed: t.Feed, headless: t.Headless}
	if len(d.rows) > 0 {
		turn.unsaved = a.unsaved.add(d.rows)
	}
	if len(d.items) > 0 || t.DropsItems {
		g.after = append(g.after, a.unsavedItems.remember(d.items, t.DropsItems))
	}
	if slices.ContainsFunc(t.Writes, isOfAgenda) {
		g.after = append(g.after, a.s.timers.follow(a.owner, t.Writes))
	}
	if d.erases {
		g.after = append(g.after, a.s.afterErasure)
	}
	if waiver := d.waiver; waiver != 0 {
		g.needs(func(b *batch) int {
			if !slices.Contains(b.entry.Waivers, waiver) {
				b.entry.Waivers = append(b.entry.Waivers, waiver)
			}
			return 0
		})
	}
	for _, known := range d.schemas {
		if !a.s.schemas.hasSaved(known, a.slice) {
			g.needs(func(b *batch) int { return known.carry(b, a.slice) })
		}
	}
	if d.keepsOld && !d.sweeps { // what the sweep leaves, it has listed
		g.needs(func(b *batch) int { return a.s.oldValues.reopen(b, a.slice) })
	}
	g.turns = append(g.turns, turn)
	d.recycle()
}

// Times are when a group reached each step, in the last of its entries. Committed is when this replica began to apply that.
type Times struct{ Appended, Proposed, Committed, Applied time.Time }

// Time is for a group that is about to be appended. The times are complete when it is answered without an error.
func (g *Group) Time() *Times {
	g.times = &Times{Appended: time.Now()}
	return g.times
}

// needs adds an extra for the turn that is being staged.
func (g *staged) needs(add func(*batch) int) { g.extras = append(g.extras, extra{len(g.turns), add}) }

// Append adds the staged drafts to their actors' journals, and leaves the group empty. It calls done, on another
// goroutine, once all are on a majority of disks, or with the first error. Groups that are saved hear so in the
// order of their appends. There must be a draft.
func (g *Group) Append(done func(error)) {
	all, s := g.staged, g.s
	g.staged, all.done, all.unsettled = nil, done, len(all.turns)
	s.mu.Lock()
	defer s.mu.Unlock()
	extras := all.extras
	for next, offset := 0, 0; next < len(all.turns); {
		b, first, size, weight := s.openBatch(), next, 0, 0
		for ; next < len(all.turns) && b.bytes+weight < limits.EntryFull; next++ {
			t := &all.turns[next]
			for ; len(extras) > 0 && extras[0].turn == next; extras = extras[1:] {
				weight += extras[0].add(b)
			}
			if size, weight, b.headless = size+t.size, weight+t.weight, b.headless || t.headless; t.fed {
				b.fed++
			}
		}
		if next-first == len(all.turns) {
			b.command.Take(&all.bytes)
		} else {
			offset += copy(b.command.Extend(size), all.bytes.Bytes()[offset:])
		}
		b.parts, b.turns, b.bytes = append(b.parts, part{all, all.turns[first:next]}), b.turns+next-first, b.bytes+weight
		s.backlog.Add(int64(weight))
	}
	all.bytes.Release()
	s.gather(len(all.turns))
}

// part is those of a group's turns that are in one entry.
type part struct {
	of    *staged
	turns []stagedTurn
}

// settle answers the group, if this was its last part.
func (p part) settle(err error) {
	for _, t := range p.turns {
		if t.unsaved.rows != nil {
			t.unsaved.forget()
		}
	}
	g := p.of
	if g.unsettled, g.err = g.unsettled-len(p.turns), cmp.Or(g.err, err); g.unsettled > 0 {
		return
	}
	for _, after := range g.after {
		after(g.err)
	}
	g.done(g.err)
	if cap(g.turns) <= 4*len(g.turns) { // or else each would in time be as large as the largest
		clear(g.turns)
		*g = staged{turns: g.turns[:0]}
		spareGroups.Put(g)
	}
}
