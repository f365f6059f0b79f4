package replication

import (
	"context"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/replication/replicationpb"
)

// peer is what a replica knows of another.
type peer struct {
	node    ident.Node
	heard   tick               // when it last spoke
	reached tick               // likewise, even if only to say that it has no replica yet; at first, when this record was made
	applied uint64             // as it last said
	copying bool               // a snapshot is on its way to it
	endCopy context.CancelFunc // gives that up
	gaveUp  bool               // a copy was given up for want of room, which is logged once
	copyAt  tick               // the earliest time for another
	catchUp catchUp            // from its last snapshot
	misses  misses             // of snapshots, while this replica leads it
	feed    feed               // of entries, while this replica leads it
	change  entryID            // the last that this replica proposed to its place in the group
	ballot  ballot
	offer   offer
	round   learnerRound // while it is a learner, and this replica leads it

	willVoteIn uint64 // the term for which it has granted a pre-vote or handed over, until it votes; see [group.awaitsVote]

	beat     tick        // on its latest heartbeat, by its own count
	echoed   tick        // the latest of our heartbeats that it answered
	reply    reply       // from the follower, if one of us leads the other
	starved  bool        // as it last said
	pauses   pauseStreak // while it leads
	lateness lateness    // of its acknowledgements; a late replica is not made leader
	// degradedUntil is how long we go by its own report that it is degraded.
	// To a leader that is degraded itself, all followers look late.
	degradedUntil tick

	nodeBehind   bool   // its node is catching up, as it last said; see handback.go
	returning    bool   // it was absent, and has not been prompt since
	shunnedUntil tick   // see [shunFor]
	failedTrials uint32 // of this replica, its leader, as it last said; see reach.go
}

// responsive reports whether it has spoken lately.
func (p *peer) responsive(now tick) bool { return p.heard != 0 && now-p.heard <= 2*beat }

// complains reports whether it answers its leader, but cannot call it. See reach.go.
func (p *peer) complains(now tick) bool { return p.failedTrials >= failedTrials && p.responsive(now) }

// peerSet is what a replica knows of the others in its group. It has all that the descriptor names, and perhaps more.
type peerSet struct {
	self uint64
	byID map[uint64]*peer
}

// quorum reports whether this replica and the peers that match are a quorum of d.
func (ps peerSet) quorum(d Descriptor, match func(*peer) bool) bool {
	return d.hasQuorum(func(id uint64) bool { return id == ps.self || match(ps.byID[id]) })
}

// inTouch reports whether a quorum of d has spoken lately.
func (ps peerSet) inTouch(d Descriptor, now tick) bool {
	return ps.quorum(d, func(p *peer) bool { return p.responsive(now) })
}

// prompt reports whether a quorum acknowledges in time.
func (ps peerSet) prompt(d Descriptor, now tick) bool {
	return ps.quorum(d, func(p *peer) bool { return p.responsive(now) && p.lateness == 0 && !p.returning })
}

// linksPrompt reports whether a quorum answers heartbeats in time, which takes no
// sync. If it does and commits are late, the followers are slow at their disks, as
// under overload, and would lead no better. Nor would starved ones, who may be excused.
// A leader that waits beats at every tick.
func (ps peerSet) linksPrompt(d Descriptor, now tick, excuse bool) bool {
	return ps.quorum(d, func(p *peer) bool { return now-p.echoed <= lateAfter || excuse && p.starved && p.responsive(now) })
}

// mostFailedTrials is what a leader passes on to all its followers.
func (ps peerSet) mostFailedTrials(d Descriptor, now tick) (most uint32) {
	for _, r := range d.Replicas {
		if p := ps.byID[r.ID]; r.ID != ps.self && p.responsive(now) {
			most = max(most, p.failedTrials)
		}
	}
	return most
}

// evictable is the last entry, up to last, that a leader may drop from memory without harm to a follower that is
// [joining]. The budget of memory overrides it.
func (ps peerSet) evictable(last uint64, now tick) uint64 {
	for _, p := range ps.byID {
		if j := p.feed.joining; now < j.until && p.feed.sent <= j.after {
			last = min(last, j.after)
		}
	}
	return last
}

// countsVote reports whether the election for a term may go on. It may not once any of its votes is from an earlier boot.
func (ps peerSet) countsVote(term uint64, from *peer, w *pb.Message) bool {
	if w.Reject || w.Term != term {
		return true
	}
	from.ballot.term, from.ballot.syncs = w.Term, w.Syncs
	for _, b := range w.Boots {
		if p := ps.byID[b.Replica]; p != nil {
			p.ballot.boot = max(p.ballot.boot, b.Start)
		}
	}
	for _, p := range ps.byID {
		if p.ballot.term == w.Term && p.ballot.syncs < p.ballot.boot {
			return false
		}
	}
	return true
}
