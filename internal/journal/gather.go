package journal

import "time"

// Turns that share an entry share its cost. But to gather they must wait for the
// entry before theirs, and so take two commits instead of one. That is worth it on
// a busy shard. On a quiet one turns pile up only because a commit is slow, and
// gathering would double the very waits that are already the longest.

const (
	// gatherAt is how many turns of a busy shard must be on their way to the disks
	// before later ones wait. So it has one entry under way, which grows with the load.
	gatherAt = 3
	// quietGatherAt is the same for a quiet shard. It is what Raft would send unanswered.
	quietGatherAt = 64

	// A shard is busy once it is a burst ahead of one turn every quietGap.
	quietGap = 2 * time.Millisecond
	burst    = 32 * quietGap
	// Turns this close came together, as in a client's batch, and more may well follow.
	together = 100 * time.Microsecond
)

// tempo tells a busy shard from a quiet one.
type tempo struct {
	last  time.Time     // of the latest turn
	gap   time.Duration // before it
	ahead time.Duration // of one turn every quietGap, by then
}

// note counts turns that come together.
func (t *tempo) note(turns int) {
	now := time.Now()
	t.last, t.gap = now, now.Sub(t.last)
	t.ahead = min(max(t.ahead-t.gap, 0)+time.Duration(turns)*quietGap, 2*burst)
}

// window is how many turns may be under way before the rest gather.
func (t *tempo) window() int {
	if t.ahead > burst || t.gap < together {
		return gatherAt
	}
	return quietGatherAt
}
