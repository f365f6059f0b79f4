package replication

import (
	"sync/atomic"
	"time"
)

// A node that is kept waiting for its processors reads and answers late, just as if its links
// were bad. But moving its shards would only move the load, and throw away the turns under way.
// So a node tells its peers when it is starved, and lateness with a starved node at either end is
// not blamed on the link: no leader counts as degraded for it, followers wait longer, and no shard is handed to it.
//
// If it is the kernel or the network that is overloaded, the process feels nothing. But then the
// shards that a follower leads are as late as the one that it follows. It would lead that no better,
// so it too says that it is starved, though only to its leaders. Where one node's links
// are bad, the others' own shards are prompt without it, and they say no such thing.

const (
	// A tick is late if it, or the admission queue's round, has been waited for this long. A few such
	// waits on a heartbeat's way there and back make [lateAfter].
	starvedAfter = tickEvery / 2
	// leniency multiplies a follower's patience. A starved leader may also be dead or cut
	// off, and must then still be replaced well within the 15 s.
	leniency = 3
)

// nodeHealth is what a node knows of its own fitness to lead.
type nodeHealth struct {
	starved   atomic.Bool
	slowUntil atomic.Int64 // while most of its shards wait for their links
	syncs     syncWatch

	// The ticker's own.
	ticks  lateness
	census census
}

// noteWait takes how long a tick, or the admission queue, has waited for a processor. One late tick is only a pause.
func (h *nodeHealth) noteWait(wait time.Duration) {
	h.ticks.note(wait > starvedAfter)
	h.starved.Store(h.ticks > latePenalty)
}

// endCensus runs once every leader has been counted at a tick.
func (h *nodeHealth) endCensus(now tick) {
	if h.census.late > h.census.prompt {
		h.slowUntil.Store(int64(now + patience))
	}
	h.census = census{}
}

// pauseStreak is a run of long silences from a leader, with only moments between them, as from a throttled or
// swapping machine. Such a leader is starved, but cannot be excused: no turn ends in a moment,
// and its callers drop their connections in each silence.
type pauseStreak struct {
	silences int
	ended    tick // the last of them
}

const (
	// longSilence is a little less than the transport bears.
	longSilence tick = 10
	// pauseStreakAt silences in a row are no accident.
	pauseStreakAt = 3
)

// note runs at each message from the leader, whose last came at heard.
func (s *pauseStreak) note(heard, now tick) {
	if now-heard >= longSilence {
		s.silences, s.ended = s.silences+1, now
	} else if now-s.ended > beat {
		s.silences = 0
	}
}

// keepsPausing reports whether a leader is in such a streak. A follower that is starved itself cannot tell.
func (g *group) keepsPausing(leader *peer) bool {
	return leader.starved && leader.pauses.silences >= pauseStreakAt && !g.store.health.starved.Load()
}

// syncWatch tells whether the node's own disk is slow, by the latest beat in which any sync ended.
type syncWatch struct {
	slow atomic.Bool

	count uint64 // the ticker's own
	total time.Duration
}

func (w *syncWatch) note(count uint64, total time.Duration) {
	if count > w.count {
		w.slow.Store((total-w.total)/time.Duration(count-w.count) > tickEvery)
	}
	w.count, w.total = count, total
}

// census counts, at one tick, the busy shards that a node leads.
type census struct{ prompt, late int }

// wouldLeadBadly reports whether this node is starved, slow, or far from most others.
func (s *Store) wouldLeadBadly() bool {
	return s.health.starved.Load() || s.now() < tick(s.health.slowUntil.Load()) || s.slack() > 0
}

// lenient is a wait, made longer if there is reason.
func lenient(wait tick, reason bool) tick {
	if reason {
		return leniency * wait
	}
	return wait
}
