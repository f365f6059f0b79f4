package replication

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/wake"
	pb "github.com/keelhaul/keelhaul/internal/replication/replicationpb"
)

// tick is the store's own time. It stands still while the process does, so a
// node that wakes from a pause does not blame the others for the silence.
type tick int64

// clock counts ticks, from 1.
type clock struct{ ticks atomic.Int64 }

func (c *clock) now() tick { return tick(c.ticks.Load()) }

func (c *clock) advance() tick { return tick(c.ticks.Add(1)) }

const (
	tickEvery = 100 * time.Millisecond

	// beat is the time between the heartbeats of a quiet group. All of a node's
	// groups beat together, so they share one packet a peer.
	beat tick = 5
	// patience is the silence after which a follower gives up on its leader
	// without help from gossip.
	patience tick = 15
	// stagger separates the campaigns of a group's replicas.
	stagger tick = 2
	// ballotTime is allowed for a round of real votes, each of which is a sync.
	ballotTime tick = 10
)

// slack lengthens the waits that span a round trip. It is zero unless the network is slow.
func (s *Store) slack() tick { return tick(s.Transport.Slack() / tickEvery) }

// Advisor is what gossip and the directory say. It decides who should lead.
// Raft decides who does, so bad advice costs only time.
type Advisor interface {
	// Fit reports whether this node may lead.
	Fit() bool
	// Willing reports whether a node is alive and would lead.
	Willing(ident.Node) bool
	// Preference orders a shard's replicas.
	Preference(ident.Shard) []ident.Node
}

// fit reports whether this replica may lead.
func (g *group) fit() bool {
	return (g.store.fit.Load() || g.shard == ident.Directory && g.store.fitForDirectory.Load()) && !g.removed
}

// become notes a change of role, or of leader.
func (g *group) become(role raft.StateType, leader uint64) {
	now := g.store.now()
	switch {
	case leader != raft.None:
		g.election.leaderFound()
		g.health.leaderFound()
		if p := g.peers.byID[leader]; p != nil {
			p.offer = offer{}
		}
	case role == raft.StateCandidate:
		g.election.ballotBegun(now, g.store.slack())
	case g.role == raft.StateLeader && g.health.failing():
		g.health.standBack(now, g.othersCanElect()) // having the longest log, it would win the shard straight back
	case g.leader != raft.None:
		g.election.begin(now)
	}
	if role != raft.StateLeader {
		g.endLead()
	} else {
		g.observe(Observer.Elected)
	}
	for _, p := range g.peers.byID {
		p.feed, p.failedTrials, p.round, p.misses = feed{window: firstWindow, check: true}, 0, learnerRound{}, misses{}
	}
	g.stopFetching()
	wake.Up(g.applyWake) // it may be about to lead
	g.health.roleChanged(now)
	g.transfer = transfer{}
	g.role, g.leader, g.roleSince = role, leader, now
}

// awaitsVote reports whether a candidate has yet to hear from a living replica that has said it would vote for it.
// That one's disk may be slow, whatever the candidate's own is like. A new campaign would throw the vote away, and fare no better.
func (g *group) awaitsVote(now tick) bool {
	s := g.store
	if g.role != raft.StateCandidate || now >= g.roleSince+maxStanding+s.slack() {
		return false
	}
	for _, p := range g.peers.byID {
		if p.willVoteIn == g.hard.term && !s.Transport.Refused(p.node) && s.Advisor.Willing(p.node) {
			return true
		}
	}
	return false
}

func (g *group) tick(now tick) {
	g.tickRecall(now)
	if g.backlog > 0 && len(g.toApply) > 0 {
		wake.Up(g.applyWake) // see [group.appliesAfterFetches]
	}
	switch {
	case g.role == raft.StateLeader:
		g.tickLeader(now)
	case g.leader != raft.None && !g.leaderNews(now).doubtful():
	default:
		g.forgetLeader()
		g.tellBallot(now)
		g.campaign(now)
	}
	if now%beat == 0 || g.entries.bytes > truncateAt {
		g.truncate(g.store.logShare())
	}
	if now%beat == 0 {
		g.commits = [2]uint64{g.hard.commit, g.commits[0]}
		g.answerLate(now)
		g.checkIncarnations()
	}
}

// leaderNews gathers what a follower knows of its leader.
func (g *group) leaderNews(now tick) leaderNews {
	s, p := g.store, g.peers.byID[g.leader]
	silence := now - p.heard
	return leaderNews{
		silence:      silence,
		replyAge:     p.reply.age(g.hard.term, now),
		overdue:      s.Transport.Overdue(p.node),
		refused:      s.Transport.Refused(p.node),
		unwilling:    silence >= beat && (!s.Advisor.Willing(p.node) || g.keepsPausing(p)),
		starved:      p.starved || s.health.starved.Load(),
		excusesStale: p.starved || s.wouldLeadBadly(),
	}
}

func (g *group) forgetLeader() {
	if g.leader != raft.None {
		g.election.leaderLost(g.peers.byID[g.leader].node, g.hard.term)
		_ = g.raft.ForgetLeader()
		g.advance()
	}
}

// canvassed runs before Raft sees a request for a pre-vote.
func (g *group) canvassed(by uint64, now tick) {
	if g.role == raft.StateFollower && g.leader != raft.None && (by == g.leader || g.leaderNews(now).seconds()) {
		g.forgetLeader()
	}
	if transferee, _ := g.desc.on(g.peers.byID[by].node); transferee.ID == by && g.lacksTransferee() {
		g.raft.Tick() // a beat makes it a follower again; a candidate would ignore the hand-over
		g.handOver(transferee)
	}
}

// campaign stands for election, if it is this replica's turn.
func (g *group) campaign(now tick) {
	s := g.store
	stands := g.election.tick(now, candidacy{
		self:       s.self,
		line:       g.candidates(),
		slack:      s.slack(),
		eligible:   !g.removed && g.desc.votes(s.self) && !g.health.standsBack(now) && g.mayStand(),
		fit:        g.fit(),
		needed:     !g.fit() && !g.othersCanElect(),
		slowDisk:   s.health.syncs.slow.Load(),
		syncing:    g.syncedTerm < g.hard.term,
		awaitsVote: g.awaitsVote(now),
	})
	if stands {
		_ = g.raft.Campaign()
	}
}

// outrun answers a request for a pre-vote from a replica with a shorter log, by standing at once.
func (g *group) outrun(w *pb.Message, now tick) {
	shorter := cmp.Or(cmp.Compare(w.LogTerm, g.entries.lastTerm()), cmp.Compare(w.Index, g.entries.last)) < 0
	if shorter && g.leader == raft.None {
		g.election.outran(now)
		g.campaign(now)
	}
}

// candidates lists the voters that could lead, the most preferred first.
func (g *group) candidates() []ident.Node {
	s := g.store
	var nodes []ident.Node
	for _, n := range slices.Concat(s.Advisor.Preference(g.shard), g.desc.Voters()) {
		willing := n == s.self && g.fit() || n != s.self && s.Advisor.Willing(n)
		if willing && g.desc.votes(n) && !slices.Contains(nodes, n) {
			nodes = append(nodes, n)
		}
	}
	return nodes
}
