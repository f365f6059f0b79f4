package journal

import (
	"slices"
	"sort"

	"github.com/keelhaul/keelhaul/internal/base/app"
)

const (
	// manySteps over deleted rows make a gap costly, and so worth keeping wherever it lies.
	manySteps = 256
	// fewGaps are kept whatever they save. That allows for a turn that takes from several queues.
	fewGaps = 32
	// maxGaps costly ones stand for 8 million deleted rows. To step over those
	// even once takes most of a turn's time, so to keep more would save no turn.
	maxGaps = 1 << 15
)

// gaps is some ranges of names in which an actor is known to have no rows, as of its last turn.
//
// The store steps over every deleted row until a compaction has dropped it. A collection that is
// used as a queue has any number of those before or between its items, and this lets a scan pass them.
type gaps struct {
	ranges []gap  // in order; none is empty, and none touches another
	turns  uint64 // that have changed rows; a scan that one of them overtook has shown nothing
}

// gap includes from, and excludes to.
type gap struct{ from, to string }

// finding is a gap that a scan has crossed.
type finding struct {
	gap
	costly bool
}

// next is the index of the gap that has a name, or else of the first after it.
func (gs *gaps) next(name string) int {
	return sort.Search(len(gs.ranges), func(i int) bool { return name < gs.ranges[i].to })
}

// stretch is the first part of a range that a scan has to read. It is empty, and at the range's end, if there is none.
func (gs *gaps) stretch(from, to string) (start, end string) {
	start, end = from, to
	ahead := gs.ranges[gs.next(from):]
	if len(ahead) > 0 && ahead[0].from <= from {
		start, ahead = min(ahead[0].to, to), ahead[1:]
	}
	if len(ahead) > 0 {
		end = min(ahead[0].from, to)
	}
	return start, end
}

// add notes what a scan has shown, which began after that many turns.
func (gs *gaps) add(found finding, turns uint64) {
	if turns != gs.turns || found.from >= found.to {
		return
	}
	// It takes the place of those that it touches.
	first := sort.Search(len(gs.ranges), func(i int) bool { return found.from <= gs.ranges[i].to })
	end := sort.Search(len(gs.ranges), func(i int) bool { return found.to < gs.ranges[i].from })
	switch {
	case first < end:
		joined := gap{min(found.from, gs.ranges[first].from), max(found.to, gs.ranges[end-1].to)}
		gs.ranges = slices.Replace(gs.ranges, first, end, joined)
	case !found.costly && len(gs.ranges) >= fewGaps:
	case len(gs.ranges) < maxGaps:
		gs.ranges = slices.Insert(gs.ranges, first, found.gap)
	default: // most will have been compacted away, and scans find the others again
		gs.ranges = []gap{found.gap}
	}
}

// fill ends each gap at the first row that a turn has put into it.
func (gs *gaps) fill(changes []*app.Row) {
	if gs == nil {
		return
	}
	gs.turns++
	for _, r := range changes {
		switch i := gs.next(r.Name); {
		case r.Value == nil || i == len(gs.ranges) || r.Name < gs.ranges[i].from:
		case r.Name == gs.ranges[i].from:
			gs.ranges = slices.Delete(gs.ranges, i, i+1)
		default:
			gs.ranges[i].to = r.Name
		}
	}
}

func (gs *gaps) bytes() (n int) {
	if gs == nil {
		return 0
	}
	n = 32 + 32*cap(gs.ranges)
	for _, g := range gs.ranges {
		n += len(g.from) + len(g.to)
	}
	return n
}
