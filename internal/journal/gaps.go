package journal

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/app"
)

const (
	// maxGaps allows for a turn that takes from several queues, or from one in which some jobs stay.
	maxGaps = 32
	// manySteps over deleted rows make a gap worth a place, even in the middle of a scan.
	manySteps = 256
)

// gaps is some ranges of names in which an actor is known to have no rows, as of its last turn.
//
// The store steps over every deleted row until a compaction has dropped it. A collection that is
// used as a queue has any number of those before or between its items, and this lets a scan pass them.
type gaps struct {
	ranges []gap  // the last used first; none overlap
	turns  uint64 // that have changed rows; a scan that one of them overtook has shown nothing
}

// gap includes from, and excludes to.
type gap struct{ from, to string }

func (g gap) has(name string) bool { return g.from <= name && name < g.to }

func (gs *gaps) clone() gaps { return gaps{slices.Clone(gs.ranges), gs.turns} }

// stretch is the first part of a range that a scan has to read. It is empty, and at the range's end, if there is none.
func (gs *gaps) stretch(from, to string) (start, end string) {
	start, end = from, to
	for _, g := range gs.ranges {
		if g.has(from) {
			start = min(g.to, to)
		}
	}
	for _, g := range gs.ranges {
		if start <= g.from && g.from < g.to {
			end = min(end, g.from)
		}
	}
	return start, end
}

// add notes what a scan has shown, which began after that many turns.
func (gs *gaps) add(found gap, turns uint64) {
	if turns != gs.turns || found.from >= found.to {
		return
	}
	gs.ranges = slices.DeleteFunc(gs.ranges, func(g gap) bool {
		joins := g.has(found.from) || found.has(g.from)
		if joins {
			found = gap{min(g.from, found.from), max(g.to, found.to)}
		}
		return joins
	})
	gs.ranges = slices.Insert(gs.ranges[:min(len(gs.ranges), maxGaps-1)], 0, found)
}

// fill ends each gap at the first row that a turn has put into it.
func (gs *gaps) fill(changes []*app.Row) {
	if gs == nil {
		return
	}
	gs.turns++
	for i := range gs.ranges {
		for _, r := range changes {
			if r.Value != nil && gs.ranges[i].has(r.Name) {
				gs.ranges[i].to = r.Name
			}
		}
	}
}

func (gs *gaps) bytes() (n int) {
	if gs == nil {
		return 0
	}
	n = 32
	for _, g := range gs.ranges {
		n += 32 + len(g.from) + len(g.to)
	}
	return n
}
