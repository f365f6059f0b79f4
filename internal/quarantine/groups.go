package quarantine

import (
	"cmp"
	"maps"
	"slices"

	"github.com/keelhaul/keelhaul/internal/sandbox"
)

// A crash that no call repeats names its culprit only if that was alone in the sandbox. So the code that
// shared it is divided among several. If there are too few for each to have its own, the next crash narrows it down.

// maxGroups is how many sandboxes there are for that. Each repeats the program's set-up, with all the memory that it takes.
const maxGroups = 8

// divide spreads the code that ran in a pool's crashed child over groups. Once all are in use it takes over
// the older half, so that two culprits do not each undo the search for the other. The caller holds q.mu.
func (q *Quarantine) divide(crashed *sandbox.Pool, ran []sandbox.Code) {
	ran = slices.DeleteFunc(slices.Clone(ran), func(c sandbox.Code) bool {
		return q.apart[c] != nil && q.apart[c] != crashed // it has moved since
	})
	slices.SortFunc(ran, func(a, b sandbox.Code) int { return cmp.Compare(a.String(), b.String()) })
	groups := make([]*sandbox.Pool, min(len(ran), max(maxGroups-len(q.groups), maxGroups/2)))
	for i := range groups {
		groups[i] = q.emptyGroup()
	}
	for i, code := range ran {
		q.apart[code] = groups[i%len(groups)]
	}
}

// emptyGroup makes a group, or else sends the code of the oldest back to the shared sandboxes.
func (q *Quarantine) emptyGroup() (group *sandbox.Pool) {
	if len(q.groups) < maxGroups {
		group = q.newPool()
	} else {
		group, q.groups = q.groups[0], q.groups[1:]
		maps.DeleteFunc(q.apart, func(_ sandbox.Code, p *sandbox.Pool) bool { return p == group })
		group.Close() // its next call gets a child in which that code has never run
	}
	q.groups = append(q.groups, group)
	return group
}
