package replication

import (
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/wake"
)

// Heartbeats are small, and travel on old connections. They go on arriving from a leader to which large
// packets are lost, or no new connection can be made, and that leader never learns what it has missed.
// So each node tries its peers in turn as a caller would: it connects, and has some large packets echoed.
//
// A failure counts only if another peer passed at the same time, so a fault of this node, or of the whole
// network, moves no shard. A follower tells its leader of each failure to call it. The leader then has all
// its followers try it, and hands over if no quorum is left without those that keep failing.
//
// A node that can call nobody may still lead, since its posts ride on connections that others have dialled. But its
// actors' mail cannot leave. So a node whose trials all fail declines shards, and if that lasts it hands its own to
// followers that do not decline them. If the whole network is at fault all do, and again no shard moves.

const (
	// failedTrials in a row put a peer out of reach.
	failedTrials = 3

	// isolatedAfter leaves the followers time for two rounds of their own, and to say how those went.
	isolatedAfter tick = 60
	// learnerPatience is for how long a learner may be silent, or miss snapshots, before it is out of reach.
	// Gossip gives up on a dead one sooner.
	learnerPatience tick = 80
)

// reach is what a node has found out about its peers.
type reach struct {
	asked chan struct{}

	mu       sync.Mutex
	failures map[ident.Node]uint32 // of the suspects, which are tried in every round

	lastPassed ident.Node // the peer that passed most lately
	vain       int        // rounds in a row in which none passed
	vainSince  tick       // the end of the first of those
}

// failing reports whether the node seems unable to call anyone.
func (r *reach) failing() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.vain >= 2
}

// isolated reports whether that has lasted.
func (r *reach) isolated(now, slack tick) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.vain >= failedTrials && now-r.vainSince >= isolatedAfter+6*slack
}

// noteRound counts the rounds in which no peer passed, and reports whether this was the first.
// One in which none was tried ends the count, since nothing is known then.
func (r *reach) noteRound(tried []ident.Node, passed []bool, now tick) (first bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if i := slices.Index(passed, true); i >= 0 {
		r.lastPassed, r.vain = tried[i], 0
	} else if len(tried) == 0 {
		r.vain = 0
	} else if r.vain++; r.vain == 1 {
		r.vainSince = now
	}
	return r.vain == 1
}

func (r *reach) failed(n ident.Node) uint32 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.failures[n]
}

func (r *reach) lacks(n ident.Node) bool { return r.failed(n) >= failedTrials }

// suspect has a peer tried at once.
func (r *reach) suspect(n ident.Node) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if _, known := r.failures[n]; !known {
		r.failures[n] = 0
		wake.Up(r.asked)
	}
}

// choose returns the suspects, and one other of the peers. Beside suspects, or after a round in vain, it adds the last
// that passed. Or else a node that reaches only some of its peers might count no failure, or take itself for isolated.
func (r *reach) choose(peers []ident.Node, round int) []ident.Node {
	r.mu.Lock()
	defer r.mu.Unlock()
	maps.DeleteFunc(r.failures, func(n ident.Node, _ uint32) bool { return !slices.Contains(peers, n) })
	chosen := slices.Sorted(maps.Keys(r.failures))
	if (r.vain > 0 || len(chosen) > 0) && slices.Contains(peers, r.lastPassed) && !slices.Contains(chosen, r.lastPassed) {
		chosen = append(chosen, r.lastPassed)
	}
	if others := slices.DeleteFunc(peers, func(n ident.Node) bool { return slices.Contains(chosen, n) }); len(others) > 0 {
		chosen = append(chosen, others[round%len(others)])
	}
	return chosen
}

// note takes the results of a round, and reports whether a verdict is pending.
func (r *reach) note(tried []ident.Node, passed []bool) (pending bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for i, n := range tried {
		_, suspected := r.failures[n]
		switch {
		case passed[i]:
			delete(r.failures, n)
		case r.failures[n] >= failedTrials:
		case slices.Contains(passed, true), len(tried) == 1 && !suspected:
			r.failures[n]++
			pending = pending || r.failures[n] < failedTrials
		default:
			delete(r.failures, n)
		}
	}
	return pending
}

// willingPeers lists the other voters of this node's shards that would lead.
func (s *Store) willingPeers() []ident.Node {
	var nodes []ident.Node
	for _, g := range s.groups.all() {
		g.mu.Lock()
		nodes = append(nodes, g.desc.Voters()...)
		g.mu.Unlock()
	}
	slices.Sort(nodes)
	return slices.DeleteFunc(slices.Compact(nodes), func(n ident.Node) bool { return n == s.self || !s.Advisor.Willing(n) })
}

// complainers lists the followers that answer this leader, but cannot call it. It leaves out those that
// it cannot call either, though it could call others: that is their link, and they would hand the shard back.
func (g *group) complainers(now tick) (nodes []ident.Node) {
	for _, r := range g.desc.Replicas {
		if r.ID != g.id && !r.Learner && g.peers.byID[r.ID].complains(now) && !g.store.reach.lacks(r.Node) {
			nodes = append(nodes, r.Node)
		}
	}
	return nodes
}

// outOfReach reports whether this leader has no quorum without them. If it is starved, that is excuse enough.
func (g *group) outOfReach(now tick) bool {
	return len(g.complainers(now)) > 0 && !g.store.health.starved.Load() &&
		!g.peers.quorum(g.desc, func(p *peer) bool { return p.responsive(now) && !p.complains(now) })
}

// misses is a run of snapshots to one peer that ended without its verdict: when the first did, and the last.
// It grows only by another miss, so a long snapshot that is getting through is not given up for one that failed before.
type misses struct{ first, last tick }

// note takes the result of a snapshot. A refusal, too, shows that the link works.
func (m *misses) note(err error, now tick) {
	switch {
	case err == nil || errors.Is(err, errSnapshotRefused):
		*m = misses{}
	case m.first == 0:
		*m = misses{now, now}
	default:
		m.last = now
	}
}

// unreachedLearners lists those that gossip shows alive, and that for so long have said nothing to this leader, or missed
// its snapshots. Only a leader feeds a learner, so if their link is at fault, the move can end only under another.
func (g *group) unreachedLearners(now, patience tick) (nodes []ident.Node) {
	s := g.store
	for _, r := range g.desc.Replicas {
		if !r.Learner || r.ID == g.id {
			continue
		}
		p := g.peers.byID[r.ID]
		if silence := now - max(p.reached, g.roleSince); max(silence, p.misses.last-p.misses.first) > patience+s.slack() &&
			s.Advisor.Willing(r.Node) && !s.Transport.Refused(r.Node) && !s.health.starved.Load() {
			nodes = append(nodes, r.Node)
		}
	}
	return nodes
}

// Unreached lists the learners that this leader cannot reach, although it has had time to hand over to a voter that might.
func (l *Lead) Unreached() (nodes []ident.Node) {
	l.do(func() { nodes = l.g.unreachedLearners(l.g.store.now(), learnerPatience+4*beat) })
	return nodes
}
