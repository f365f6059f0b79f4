package replication

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// transfer is what a leader remembers for handing its group over. It ends with the role.
type transfer struct {
	order           order
	takeover        takeover
	transfereeReady int  // beats for which the preferred replica has kept up
	mute            bool // it lacked a transferee at the last tick
	resigned        bool // it is unfit, and has begun a hand-over for that
}

// lacksTransferee reports whether this replica leads though it is unfit, and gossip knows of
// nobody to hand over to. It may only be this node's gossip that has failed. So it
// stops beating, and any follower that is fit will show it by standing for election.
func (g *group) lacksTransferee() bool {
	return g.role == raft.StateLeader && !g.fit() && len(g.candidates()) == 0 && !g.handingOver()
}

func (g *group) tickLeader(now tick) {
	// A quiet group beats slowly. One that waits for something beats at every
	// tick, which resends what was lost and soon shows whether it has a quorum.
	waiting := g.handingOver() || g.hard.commit < g.entries.last || g.lead != nil && g.lead.barriers.asked != nil
	// Not on a slow network, though: Raft counts beats, and would give up before an answer could come.
	hurries := (waiting || !g.peers.inTouch(g.desc, now)) && g.store.slack() == 0
	resumes := g.endsSilence()
	if !g.mute && !g.health.standsBack(now) && (hurries || resumes || now%beat == 0) {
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
	default:
		g.follow(g.health.judge(now, g.symptoms(now)), now)
	}
	g.reviewLead()
}

func (g *group) symptoms(now tick) symptoms {
	s := g.store
	return symptoms{
		unfit:            !g.fit(),
		outOfReach:       g.outOfReach(now),
		replaying:        g.replaying(now),
		starved:          s.health.starved.Load(),
		isolated:         s.reach.isolated(now, s.slack()),
		learnerUnreached: len(g.unreachedLearners(now, learnerPatience)) > 0,
	}
}

// follow looks for the transferee that a verdict calls for.
func (g *group) follow(v verdict, now tick) {
	switch v {
	case mustResign:
		g.resignUnfit(now)
	case toComplainer:
		complainers := g.complainers(now) // they will not hand the shard back
		others := slices.DeleteFunc(g.candidates(), func(n ident.Node) bool { return !slices.Contains(complainers, n) })
		g.stepAside(now, others)
	case toAnyOther:
		g.stepAside(now, g.candidates())
	case toApplied:
		g.yieldTo(g.successors(g.candidates()).ready())
	case toFasterDisk:
		g.yieldTo(g.successors(g.candidates()).ready())
		if g.handingOver() {
			g.health.decline.renew(now)
		}
	case toBetterLinked:
		g.yieldTo(g.successors(g.candidates()).betterLinked())
	case toPreferred:
		g.yieldToPreferred(now)
	}
}

// successors gathers the facts about those of the voters that are not this replica.
func (g *group) successors(voters []ident.Node) (ss successors) {
	now := g.store.now()
	for _, n := range voters {
		r, _ := g.desc.on(n)
		if r.ID == g.id {
			continue
		}
		p := g.peers.byID[r.ID]
		ss = append(ss, successor{
			Replica: r, keepsUp: g.keepsUp(r, now), responsive: p.responsive(now), putOff: p.offer.putsOff(now),
			degraded: now < p.degradedUntil, late: p.lateness >= degradedAt, starved: p.starved,
		})
	}
	return ss
}

// yieldTo does nothing if there is no successor.
func (g *group) yieldTo(s *successor) {
	if s != nil {
		g.handOver(s.Replica)
	}
}

// stepAside hands over to any of the others, since the next in line might have the same trouble.
func (g *group) stepAside(now tick, others []ident.Node) {
	g.health.standBackUnlessJustDone(now, g.othersCanElect())
	g.store.Env.Rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	g.yieldTo(g.successors(others).forSteppingAside())
}

// endsSilence reports whether a leader that lacked a transferee no longer does. The last replies that it has are old
// only because it has not asked since. Told of those, its followers would take it for stale, and depose it just as it
// began to serve again. So it forgets them, and must beat before it sends anything else.
func (g *group) endsSilence() bool {
	was := g.mute
	if g.mute = g.lacksTransferee(); !was || g.mute {
		return false
	}
	for _, p := range g.peers.byID {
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

// keepsUp reports whether a replica has synced and applied all but the last moments of
// the log, so that it could serve at once.
func (g *group) keepsUp(r Replica, now tick) bool {
	replicating := false
	g.raft.WithProgress(func(id uint64, _ raft.ProgressType, pr tracker.Progress) {
		replicating = replicating || id == r.ID && pr.State == tracker.StateReplicate && pr.Match >= g.commits[1]
	})
	return replicating && g.peers.byID[r.ID].responsive(now) && g.peers.byID[r.ID].applied >= g.commits[1]
}

// yieldToPreferred gives the shard to the replica that gossip chooses, once that
// has kept up for a while. A node that gossip sees but its replicas do not never
// keeps up, so it cannot take back a shard that it just lost.
func (g *group) yieldToPreferred(now tick) {
	line := g.candidates()
	// The longest log wins a failover, however busy its node. That one should not wait for gossip to give the old leader up.
	if g.store.pressure.pressed {
		line = slices.DeleteFunc(line, g.store.Transport.Silent)
	}
	if len(line) == 0 || line[0] == g.store.self || g.takeover.waits || g.slowsEveryQuorum(now) {
		g.transfereeReady = 0
		return
	}
	transferee, _ := g.desc.on(line[0])
	p := g.peers.byID[transferee.ID]
	g.transfereeReady++
	if !g.keepsUp(transferee, now) || p.lateness > 0 || p.returning || p.starved || g.store.reach.lacks(transferee.Node) {
		g.transfereeReady = 0
	}
	if g.transfereeReady >= 2 && !p.offer.putsOff(now) && g.majoritySinceElected(now) && g.mayHandBack(p, now) {
		g.handOver(transferee)
	}
}

// slowsEveryQuorum reports whether this replica's disk is slow, and the others that answer are no quorum without it.
// Commits would then be as slow under any leader, and a hand-over would stop the shard for several of its syncs.
func (g *group) slowsEveryQuorum(now tick) bool {
	return g.store.health.syncs.slow.Load() &&
		!g.desc.hasQuorum(func(id uint64) bool { return id != g.id && g.peers.byID[id].responsive(now) })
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

// resignUnfit hands the shard over, and stands back as well if that has failed before. A transferee must have the
// whole log, which a leader whose disk has stalled may be unable to read. The others can elect one of
// themselves without the entries that are not committed, but not while its beats keep them loyal.
func (g *group) resignUnfit(now tick) {
	if g.resigned {
		g.health.standBackUnlessJustDone(now, g.othersCanElect())
	}
	g.yieldTo(g.successors(g.candidates()).forResigning())
	g.resigned = g.handingOver()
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
	g.peers.byID[to.ID].offer.note(g.store.now())
	g.raft.TransferLeader(to.ID)
}

// watchHealth scores the quorum and each follower, at each tick of a leader.
func (g *group) watchHealth(now tick) {
	own, _ := g.progress(g.id)
	inTouch := g.peers.inTouch(g.desc, now)
	due, late := g.health.observe(now, commitSample{
		synced: own.Match, commit: g.hard.commit, applied: g.applied.Index,
		linksLate:   inTouch && !g.peers.linksPrompt(g.desc, now, false),
		excused:     g.store.health.starved.Load() || g.peers.linksPrompt(g.desc, now, true),
		undelivered: g.undelivered(now),
		awaitsLarge: !g.peers.quorum(g.desc, func(p *peer) bool { return p.feed.flying < largePacket }),
	})
	if late {
		g.store.health.census.late++
	} else if g.hard.commit > g.commits[1] {
		g.store.health.census.prompt++
	}
	g.raft.WithProgress(func(id uint64, _ raft.ProgressType, pr tracker.Progress) {
		switch {
		case id == g.id:
		case g.peers.byID[id].responsive(now) && pr.State == tracker.StateReplicate: // one that is down or away is not slow
			g.peers.byID[id].noteLateness(pr.Match < due)
		case now-g.peers.byID[id].heard > staleAfter:
			g.peers.byID[id].returning = true
		}
	})
}

// undelivered reports whether commits wait for followers that answer, but do not get what they fetch.
// A starved node's connections break now and then, so with one at either end it takes more to say so.
func (g *group) undelivered(now tick) bool {
	return g.hard.commit < g.entries.last && g.peers.inTouch(g.desc, now) && !g.desc.hasQuorum(func(id uint64) bool {
		if id == g.id {
			return true
		}
		p, enough := g.peers.byID[id], lostFetches
		if p.starved || g.store.health.starved.Load() {
			enough *= 2
		}
		// If the shard has come back all the same, the others' links are no wider, and the entry must be let through.
		if p.feed.fetches.repeats < enough && (g.health.unwilling || !p.feed.fetches.crawls(now)) {
			return g.peers.byID[id].responsive(now)
		}
		pr, _ := g.progress(id)
		return pr.Match >= p.feed.fetches.first
	})
}

func (g *group) othersCanElect() bool {
	others := slices.DeleteFunc(g.candidates(), func(n ident.Node) bool { return n == g.store.self })
	return len(others) > len(g.desc.Voters())/2
}
