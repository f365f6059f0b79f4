package replication

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/replication/replicationpb"
)

// A replica cannot tell by itself what it has missed, and until it has caught up its shard is a
// copy short. So it counts as up to date only on evidence: its leader says, on a heartbeat, that
// it is not far behind, and it soon applies what that heartbeat calls committed.
//
// After an absence it needs such evidence from since then. At other times the evidence lasts
// for lagLimit, so that a replica that is slow for a moment does not drift in and out of doubt.

const (
	// lagLimit is how long a replica may go without evidence that it is up to date.
	lagLimit tick = 100
	// applyLimit is how long it may take to apply what a heartbeat calls committed.
	applyLimit = 2 * beat
	// missingLimit is how long a listed replica may be missing. The table can hear of a split before a follower does.
	missingLimit tick = 20
	// leaderWait is how long a replica stays in doubt if too few voters are up to elect a leader.
	// Such a group commits nothing, and its shard counts as unavailable.
	leaderWait tick = 100
)

// currency is the evidence that a replica is up to date.
type currency struct {
	currentAt tick // the latest time at which it is known to have been
	graceFrom tick // when it last had a reason to lack evidence

	// The leader's word, which counts once the log is applied up to commit.
	word struct {
		commit      uint64
		dated, came tick // by the answer that the heartbeat echoes, and by its arrival
	}
}

// Doubt puts every replica in doubt, and any that comes of a snapshot or a split before
// the doubt is over. Call it when the node is back from an absence, or is [Store.Lagging].
func (s *Store) Doubt() { s.doubted.Store(int64(s.now() + 1)) }

// CaughtUp reports whether every replica has been up to date lately, and since the last [Store.Doubt].
func (s *Store) CaughtUp() bool {
	doubted, all := tick(s.doubted.Load()), true
	missing := s.eachListed(func(g *group, now tick) {
		all = all && (g.currentAt >= max(doubted, now-lagLimit, 1) || g.cannotElect() && now > doubted+leaderWait)
	})
	return all && !missing
}

// Lagging reports whether some replica has been missing or out of date for too long. It must be called often.
func (s *Store) Lagging() (lagging bool) {
	missing := s.eachListed(func(g *group, now tick) {
		if g.cannotElect() {
			g.graceFrom = now
		}
		lagging = lagging || g.lags(now)
	})
	if !missing {
		s.completeAt.Store(int64(s.now()))
	}
	return lagging || s.now()-tick(s.completeAt.Load()) > missingLimit
}

func (c *currency) lags(now tick) bool { return now-max(c.currentAt, c.graceFrom) > lagLimit }

// Leaderless lists the replicas that have long been missing, or without a leader although enough of their
// voters are up. Such a replica helps to commit nothing. Call it after [Store.Lagging].
func (s *Store) Leaderless() (shards []ident.Shard) {
	for _, shard := range s.listed() {
		lost := s.now()-tick(s.completeAt.Load()) > missingLimit
		if g := s.groups.get(shard); g != nil {
			g.do(func() { lost = g.leader == raft.None && g.lags(s.now()) })
		}
		if lost {
			shards = append(shards, shard)
		}
	}
	return shards
}

// eachListed visits the replicas that the node should have, under their locks. It reports
// whether any is missing, unless too few of that shard's replicas are up to send it.
func (s *Store) eachListed(visit func(*group, tick)) (missing bool) {
	for _, shard := range s.listed() {
		if g := s.groups.get(shard); g != nil && g.do(func() {
			g.reviewCurrency(s.now())
			visit(g, s.now())
		}) {
			continue
		}
		replicas := s.Advisor.Preference(shard)
		down := slices.DeleteFunc(slices.Clone(replicas), s.Advisor.Willing)
		missing = missing || 2*len(down) < len(replicas)
	}
	return missing
}

func (s *Store) listed() (shards []ident.Shard) {
	if s.Listed != nil {
		return s.Listed()
	}
	for _, g := range s.groups.all() {
		shards = append(shards, g.shard)
	}
	return shards
}

// cannotElect reports whether the group has no leader for want of voters. If enough
// are up, it may well have one that this replica cannot hear.
func (g *group) cannotElect() bool {
	return g.leader == raft.None && !g.peers.quorum(g.desc, func(p *peer) bool { return g.store.Advisor.Willing(p.node) })
}

// farBehind is the leader's word that the receiver of a heartbeat lacks what was committed
// a whole beat ago. The heartbeat's Commit is no more than that replica has acknowledged,
// which to a new leader may be nothing.
func (g *group) farBehind(beat *raftpb.Message, to *peer) bool {
	return to.copying || max(beat.GetCommit(), to.applied) < g.commits[1]
}

// reassure takes that word. A node that was paused first reads heartbeats from long ago, so each
// is dated by the answer of ours that it echoes. A date still to come is from the node's last life.
func (g *group) reassure(beat *pb.Message, now tick) {
	if dated := tick(beat.FollowerBeat); !beat.FarBehind && dated <= now && beat.Term >= g.hard.term && g.word.dated == 0 {
		g.word.commit, g.word.dated, g.word.came = beat.Commit, dated, now
	}
	g.reviewCurrency(now)
}

// reachedTerm runs when a leader's first entry is applied. If that is the present leader's, the
// replica has missed nothing from before the election, and has had no time to get evidence since.
func (g *group) reachedTerm() {
	if g.applied.Term == g.hard.term {
		g.graceFrom = g.store.now()
	}
}

// reviewCurrency brings the evidence up to date. A leader's is that a quorum answers it.
func (g *group) reviewCurrency(now tick) {
	switch {
	case g.applied.Index >= g.word.commit:
		g.currentAt, g.word.dated = max(g.currentAt, g.word.dated), 0
	case now-g.word.came >= applyLimit:
		g.word.dated = 0
	}
	if g.role != raft.StateLeader || g.applied.Term != g.hard.term && g.applied.Index < g.hard.commit {
		return
	}
	confirm := func(at tick) {
		if at > g.currentAt && g.peers.quorum(g.desc, func(p *peer) bool { return p.echoed >= at }) {
			g.currentAt = at
		}
	}
	confirm(now) // it may be the only voter
	for _, p := range g.peers.byID {
		confirm(min(p.echoed, now))
	}
}
