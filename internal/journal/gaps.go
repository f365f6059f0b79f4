package journal

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/app"
)

// maxGaps allows for a turn that takes from several queues.
const maxGaps = 8

// gaps is some ranges of names in which an actor is known to have no rows, as of its last turn.
//
// The store steps over every deleted row until a compaction has dropped it. A collection that is
// used as a queue has any number of those before its first item, and this lets a scan begin after them.
type gaps struct {
	ranges []gap  // the last used first
	turns  uint64 // that have changed rows; a scan that one of them overtook has shown nothing
}

// gap includes from, and excludes to.
type gap struct{ from, to string }

func (g gap) has(name string) bool { return g.from <= name && name < g.to }

// skip says where a scan from a name may begin.
func (gs *gaps) skip(from string) string {
	for _, g := range gs.ranges {
		if g.has(from) {
			return g.to
		}
	}
	return from
}

// add notes what a scan has shown, which began after that many turns.
func (gs *gaps) add(found gap, turns uint64) {
	if turns != gs.turns || found.from >= found.to {
		return
	}
	gs.ranges = slices.DeleteFunc(gs.ranges, func(g gap) bool {
		joins := g.from == found.from || g.has(found.from)
		if joins {
			found = gap{g.from, max(g.to, found.to)}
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
