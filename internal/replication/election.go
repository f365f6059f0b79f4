package replication

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/wake"
)

// tick is the store's own time. It stands still while the process does, so a
// node that wakes from a pause does not blame the others for the silence.
type tick int64

const (
	tickEvery = 100 * time.Millisecond

	// beat is the time between the heartbeats of a quiet group. All of a node's
	// groups beat together, so they share one packet a peer.
	beat tick = 5
	// patience is the silence after which a follower gives up on its leader
	// without help from gossip.
	patience tick = 15
	// busyPatience is for a leader that has been heard at every tick. Its next word is then as overdue as a quiet one's beat would be.
	busyPatience = patience - beat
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

// election is a replica's part in choosing the leader.
//
// Raft's own timer is not used: followers never tick. A follower therefore
// stays loyal, refusing all other candidates, until it decides here to forget
// its leader, and a leader is replaced only when a majority has done so.
type election struct {
	roleSince   tick       // when its role or its leader last changed
	termSince   tick       // when its term last did
	lost        ident.Node // the leader last given up on
	lostIn      uint64     // that one's term
	ballotUntil tick       // when the next notice of another's ballot is overdue
	campaignAt  tick       // the earliest time, for the first in line
	ballots     int        // real elections seen since there was a leader

	commits         [2]uint64 // the commit index at the last beat, and at the one before
	transfereeReady int       // beats for which the preferred replica has kept up
	takeover        takeover
	streak          streak
	order           order
	mute            bool // it lacked a transferee at the last tick
	resigned        bool // it is unfit, and has begun a hand-over for that
}

// streak is the latest run of ticks in each of which a follower has heard from its leader.
type streak struct{ first, last tick }

func (s *streak) note(heard tick) {
	if heard > s.last+1 {
		s.first = heard
	}
	s.last = heard
}

// fit reports whether this replica may lead.
func (g *group) fit() bool {
	return (g.store.fit.Load() || g.shard == ident.Directory && g.store.fitForDirectory.Load()) && !g.removed
}

// lacksTransferee reports whether this replica leads though it is unfit, and gossip knows of
// nobody to hand over to. It may only be this node's gossip that has failed. So it
// stops beating, and any follower that is fit will show it by standing for election.
func (g *group) lacksTransferee() bool {
	return g.role == raft.StateLeader && !g.fit() && len(g.candidates()) == 0 && !g.handingOver()
}

// become notes a change of role, or of leader.
func (g *group) become(role raft.StateType, leader uint64) {
	now := g.store.now()
	switch {
	case leader != raft.None:
		g.ballots, g.lost, g.health.backUntil = 0, 0, 0
		if p := g.peers[leader]; p != nil {
			p.offer = offer{}
		}
	case role == raft.StateCandidate:
		g.awaitBallot(now)
	case g.role == raft.StateLeader && g.health.commits >= degradedAt/2:
		g.standBack(now) // having the longest log, it would win the shard straight back
	case g.leader != raft.None:
		g.campaignAt = now
	}
	if role != raft.StateLeader {
		g.endLead()
	} else {
		g.observe(Observer.Elected)
	}
	for _, p := range g.peers {
		p.feed, p.failedTrials, p.round, p.misses = feed{window: firstWindow, check: true}, 0, learnerRound{}, misses{}
	}
	g.stopFetching()
	wake.Up(g.applyWake) // it may be about to lead
	g.resetHealth(now)
	g.order, g.takeover, g.streak, g.resigned = order{}, takeover{}, streak{}, false
	g.role, g.leader, g.transfereeReady, g.mute, g.roleSince = role, leader, 0, false, now
}

// awaitBallot leaves a real election time to finish, and more after each that
// failed, in case the disks are slow.
//
// Two replicas that each think themselves first in line split the vote, and
// would do so for ever if both then waited equally long. So the lost leader gets its
// place in the line back, which makes all replicas' lines agree if their gossip does.
// A random extra wait covers the case where it does not.
func (g *group) awaitBallot(now tick) {
	g.lost = 0
	g.campaignAt = now + g.store.slack() + ballotTime<<min(g.ballots, 2) + tick(g.store.Env.Rand.IntN(1+5*min(g.ballots, 2)))
	g.ballots++
}

// prolongBallot runs at each tick for which a replica's new term is not synced. Its request or its vote has not
// left, so the ballot's time stands still. The others' disks may be as slow, and their sync may have to wait for
// one that is under way. So it also allows them twice as long as its own takes, up to the longest ballot.
func (g *group) prolongBallot(now tick) {
	g.campaignAt = max(g.campaignAt+1, min(g.campaignAt+3, now+4*ballotTime))
}

// awaitsVote reports whether a candidate has yet to hear from a living replica that has said it would vote for it.
// That one's disk may be slow, whatever the candidate's own is like. A new campaign would throw the vote away, and fare no better.
func (g *group) awaitsVote(now tick) bool {
	s := g.store
	if g.role != raft.StateCandidate || now >= g.roleSince+maxStanding+s.slack() {
		return false
	}
	for _, p := range g.peers {
		if p.willVoteIn == g.hard.term && !s.Transport.Refused(p.node) && s.Advisor.Willing(p.node) {
			return true
		}
	}
	return false
}

func (g *group) tick(now tick) {
	g.tickRecall(now)
	switch {
	case g.role == raft.StateLeader:
		g.tickLeader(now)
	case g.leader != raft.None && !g.doubtsLeader(now):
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

// doubtsLeader weighs four kinds of evidence, from the quickest to the slowest:
// the leader's port is closed, gossip has given up on it or it keeps pausing, it is just
// silent, or all that is heard from it is stale.
func (g *group) doubtsLeader(now tick) bool {
	p := g.peers[g.leader]
	silence, starved := now-p.heard, p.starved || g.store.starved.Load()
	g.streak.note(p.heard)
	return silence > 0 && g.store.Transport.Refused(p.node) ||
		silence > beat+1 && (!g.store.Advisor.Willing(p.node) || g.keepsPausing(p)) ||
		silence > busyPatience && g.streak.last-g.streak.first >= beat && !starved && g.store.slack() == 0 ||
		silence > lenient(patience, starved) ||
		p.reply.age(g.hard.term, now) > lenient(staleAfter, p.starved || g.store.wouldLeadBadly())
}

func (g *group) forgetLeader() {
	if g.leader != raft.None {
		g.lost, g.lostIn = g.peers[g.leader].node, g.hard.term
		_ = g.raft.ForgetLeader()
		g.advance()
	}
}

// canvassed runs before Raft sees a request for a pre-vote. Followers notice a
// failure a tick or two apart, and the later one should not spoil the campaign.
func (g *group) canvassed(by uint64, now tick) {
	if g.role == raft.StateFollower && g.leader != raft.None && (by == g.leader || g.doubtsLeader(now+stagger)) {
		g.forgetLeader()
	}
	if transferee, _ := g.desc.on(g.peers[by].node); transferee.ID == by && g.lacksTransferee() {
		g.raft.Tick() // a beat makes it a follower again; a candidate would ignore the hand-over
		g.handOver(transferee)
	}
}

// campaign stands for election when it is this replica's turn. The preferred
// replica goes first, but may lack the last entry, so all get their turn.
func (g *group) campaign(now tick) {
	s := g.store
	if !g.fit() || !g.desc.votes(s.self) || g.standsBack(now) || !g.mayStand() {
		g.campaignAt = now + 1
	}
	if g.syncedTerm < g.hard.term {
		g.prolongBallot(now)
	}
	if g.awaitsVote(now) {
		g.campaignAt = max(g.campaignAt, now+1)
	}
	if now < g.campaignAt {
		return
	}
	line := slices.DeleteFunc(g.candidates(), func(n ident.Node) bool { return n == g.lost })
	turn := stagger + s.slack()/2
	if now < g.campaignAt+turn*tick(slices.Index(line, s.self)) {
		return
	}
	g.campaignAt = now + turn*tick(len(line)) + tick(s.Env.Rand.IntN(3))
	_ = g.raft.Campaign()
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

func (g *group) tickLeader(now tick) {
	// A quiet group beats slowly. One that waits for something beats at every
	// tick, which resends what was lost and soon shows whether it has a quorum.
	waiting := g.handingOver() || g.hard.commit < g.entries.last || g.lead != nil && g.lead.barriers.asked != nil
	// Not on a slow network, though: Raft counts beats, and would give up before an answer could come.
	hurries := (waiting || !g.inTouch(g.desc, now)) && g.store.slack() == 0
	resumes := g.endsSilence()
	if !g.mute && !g.standsBack(now) && (hurries || resumes || now%beat == 0) {
		if g.lead != nil {
			g.lead.barriers.askAgain(now)
		}
		g.raft.Tick()
		g.advance()
	}
	if g.lead != nil {
		g.lead.barriers.expire(time.Now())
	}
	if now%roundTime == 0 {
		g.nextRound()
	}
	g.watchHealth(now)
	g.reviewOrder(now)
	g.takeover.note(g.applied.Index, g.entries.last)
	g.resigned = g.resigned && !g.fit()
	// A hand-over that has just timed out is renewed before a Lead can begin, or
	// its proposals would put the transferee behind again.
	switch {
	case g.role != raft.StateLeader:
	case g.handingOver():
		g.remindTransferee()
	case !g.fit():
		g.resignUnfit(now)
	case g.outOfReach(now):
		complainers := g.complainers(now) // they will not hand the shard back
		g.stepAside(now, slices.DeleteFunc(g.candidates(), func(n ident.Node) bool { return !slices.Contains(complainers, n) }))
	case g.degraded(now):
		g.stepAside(now, g.candidates())
	case g.replaying(now):
		g.yieldToApplied(now)
	case now%beat != 0:
	case g.appliesLate(now):
		if g.yieldToApplied(now); g.handingOver() {
			g.health.decline.renew(now)
		}
	case g.store.reach.isolated(now, g.store.slack()):
		g.yieldToBetterLinked(now)
	case len(g.unreachedLearners(now, learnerPatience)) > 0:
		g.health.decline.renew(now) // or the shard would come straight back
		g.yieldToBetterLinked(now)
	default:
		g.yieldToPreferred(now)
	}
	g.reviewLead()
}

// endsSilence reports whether a leader that lacked a transferee no longer does. The last replies that it has are old
// only because it has not asked since. Told of those, its followers would take it for stale, and depose it just as it
// began to serve again. So it forgets them, and must beat before it sends anything else.
func (g *group) endsSilence() bool {
	was := g.mute
	if g.mute = g.lacksTransferee(); !was || g.mute {
		return false
	}
	for _, p := range g.peers {
		p.reply = reply{}
	}
	return true
}

// announce has a leader beat now, when followers should not wait to hear of a commit.
func (g *group) announce() {
	if g.role == raft.StateLeader {
		g.raft.Tick()
	}
}

// inTouch reports whether a quorum of d has spoken lately.
func (g *group) inTouch(d Descriptor, now tick) bool {
	return d.hasQuorum(func(id uint64) bool { return id == g.id || g.responsive(id, now) })
}

func (g *group) responsive(id uint64, now tick) bool {
	heard := g.peers[id].heard
	return heard != 0 && now-heard <= 2*beat
}

// keepsUp reports whether a replica has synced and applied all but the last moments of
// the log, so that it could serve at once.
func (g *group) keepsUp(r Replica, now tick) bool {
	replicating := false
	g.raft.WithProgress(func(id uint64, _ raft.ProgressType, pr tracker.Progress) {
		replicating = replicating || id == r.ID && pr.State == tracker.StateReplicate && pr.Match >= g.commits[1]
	})
	return replicating && g.responsive(r.ID, now) && g.peers[r.ID].applied >= g.commits[1]
}

// yieldToPreferred gives the shard to the replica that gossip chooses, once that
// has kept up for a while. A node that gossip sees but its replicas do not never
// keeps up, so it cannot take back a shard that it just lost.
func (g *group) yieldToPreferred(now tick) {
	line := g.candidates()
	if len(line) == 0 || line[0] == g.store.self || g.takeover.waits {
		g.transfereeReady = 0
		return
	}
	transferee, _ := g.desc.on(line[0])
	if g.transfereeReady++; !g.keepsUp(transferee, now) || g.peers[transferee.ID].lateness > 0 || g.peers[transferee.ID].returning || g.peers[transferee.ID].starved || g.store.reach.lacks(transferee.Node) {
		g.transfereeReady = 0
	}
	if g.transfereeReady >= 2 && !g.peers[transferee.ID].offer.putsOff(now) && g.majoritySinceElected(now) && g.mayHandBack(g.peers[transferee.ID], now) {
		g.handOver(transferee)
	}
}

// majoritySinceElected reports whether the node has been in touch with a majority of all nodes since this
// replica became the leader. If not, it may have been elected on the smaller side of a cut. Its transferee's
// lease would then be about to lapse like its own, and the heal would undo the hand-over.
func (g *group) majoritySinceElected(now tick) bool {
	age := g.store.LeaseAge
	return age == nil || age() < time.Duration(now-g.roleSince)*tickEvery
}

// replaying reports whether a new leader has yet to apply what was committed a beat ago. It can
// serve nothing until it has. It may have had to stand all the same, for having the longest log.
func (g *group) replaying(now tick) bool {
	return g.applied.Term != g.hard.term && now-g.roleSince >= 2*beat && g.applied.Index < g.commits[1]
}

// yieldToApplied hands the shard to a replica that could serve at once, if there is one.
func (g *group) yieldToApplied(now tick) {
	for _, n := range g.candidates() {
		if r, _ := g.desc.on(n); r.ID != g.id && g.keepsUp(r, now) {
			g.handOver(r)
			return
		}
	}
}

// resignUnfit hands the shard over, and stands back as well if that has failed before. A transferee must have the
// whole log, which a leader whose disk has stalled may be unable to read. The others can elect one of
// themselves without the entries that are not committed, but not while its beats keep them loyal.
func (g *group) resignUnfit(now tick) {
	if g.resigned {
		g.standBackUnlessJustDone(now)
	}
	g.resign(g.candidates())
	g.resigned = g.handingOver()
}

// resign hands the shard to the first of the nodes that keeps up, or failing
// that to the first that answers.
func (g *group) resign(nodes []ident.Node) {
	now := g.store.now()
	var fallback *Replica
	for _, n := range g.putOffLast(nodes, now) {
		switch r, _ := g.desc.on(n); {
		case r.ID == g.id:
		case g.keepsUp(r, now):
			g.handOver(r)
			return
		case fallback == nil && g.responsive(r.ID, now):
			fallback = &r
		}
	}
	if fallback != nil {
		g.handOver(*fallback)
	}
}

func (g *group) handingOver() bool {
	return g.order.transferee != raft.None || g.raft.BasicStatus().LeadTransferee != raft.None
}

// remindTransferee repeats the order to take over, which Raft gives only once. A transferee
// ignores it until it has applied every change of membership, its own promotion
// above all, and the shard would then stand still until the hand-over timed out.
func (g *group) remindTransferee() {
	transferee := g.raft.BasicStatus().LeadTransferee
	g.raft.WithProgress(func(id uint64, _ raft.ProgressType, pr tracker.Progress) {
		if id == transferee && pr.Match == g.entries.last {
			g.send(&raftpb.Message{Type: new(raftpb.MsgTimeoutNow), From: new(g.id), To: new(transferee), Term: new(g.hard.term)})
		}
	})
}

func (g *group) handOver(to Replica) {
	g.log.Debug("handing over", "to", to.Node)
	g.endLead()
	g.transfereeReady = 0
	g.peers[to.ID].offer.note(g.store.now())
	g.raft.TransferLeader(to.ID)
}
