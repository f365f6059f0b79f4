package journal

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/replication"
)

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

// Rounds is a [Log] that has the shards of a busy node propose together, however quiet each of them is.
type Rounds interface {
	Gathers() bool
	AtNextRound(propose func())
}

var _ Rounds = (*replication.Lead)(nil)

const (
	// An entry of thickEntry bytes spreads its cost thinly enough, and waits for no round.
	thickEntry = 32 << 10
	// Beyond roundsUnderWay unsettled entries, a shard sits rounds out until its next has gathered for one in slowParts of
	// the time that the oldest has taken. So slow commits make thicker entries, but no turn waits for two commits in a row.
	roundsUnderWay, slowParts = 3, 6
)

// gather takes note of turns that have joined the waiting entries, and proposes those that are due. It needs the lock.
func (s *Appender) gather(turns int) {
	s.tempo.note(turns)
	if r, ok := s.Log.(Rounds); ok && r.Gathers() && !s.awaitsRound {
		s.awaitsRound = true
		r.AtNextRound(s.round)
	}
	s.propose()
}

func (s *Appender) mayPropose() bool {
	thick := len(s.waiting) > 1 || s.waiting[0].bytes >= thickEntry
	return s.inFlight < s.tempo.window() && (thick || !s.awaitsRound)
}

func (s *Appender) round() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.waiting) == 1 { // full entries go one at a time, since the replicas are short of bandwidth
		underWay, now := len(s.opened)-1, time.Now()
		if underWay >= roundsUnderWay && now.Sub(s.opened[underWay]) < now.Sub(s.opened[0])/slowParts {
			s.Log.(Rounds).AtNextRound(s.round)
			return
		}
		s.proposeFirst()
	}
	s.awaitsRound = false
	s.propose()
}
