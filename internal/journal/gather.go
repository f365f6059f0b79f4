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
)

// tempo tells a busy shard from a quiet one.
type tempo struct {
	due time.Time // when the turns so far would have ended, at one every quietGap
}

// note counts a turn.
func (t *tempo) note(now time.Time) {
	t.due = now.Add(min(max(t.due.Sub(now), 0)+quietGap, 2*burst))
}

// window is how many turns may be under way before the rest gather.
func (t *tempo) window(now time.Time) int {
	if t.due.Sub(now) > burst {
		return gatherAt
	}
	return quietGatherAt
}
