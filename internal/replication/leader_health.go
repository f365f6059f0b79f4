package replication

import (
	"slices"
	"sync/atomic"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// A node whose links lose or delay much of its traffic is not dead. Enough gets
// through to satisfy gossip and Raft, while its commits take longer than its
// clients will wait. Only a leader can see that, by how far its followers trail
// its own disk, so it hands the shard over by itself. It cannot tell whose link
// is at fault, and need not: the worst that a mistake costs is one hand-over.
//
// A hand-over takes three trips over the bad links, and meanwhile the beats that
// trickle through keep the followers loyal. So the leader also stands back: it
// stops beating and does not campaign, and if the hand-over is slow the others
// elect one of themselves over their own good links. What it sent before may
// take ten seconds more to trickle through, so followers also note how old that is.
//
// A link may also lose only its large packets. Heartbeats are then prompt, and what
// gives it away is that followers fetch the same entries again and again. One with
// a slow disk takes long over a fetch, but does not repeat it. A narrow link shows by an answer that does not leave. Entries that
// are pushed block the heartbeats behind them, so the followers elect another by themselves.
// Either way the replica is a perfect follower afterwards, and must not take the shard straight back.

const (
	// lateAfter is how long after the leader's own sync an acknowledgement is late.
	lateAfter tick = 3

	// A late tick adds latePenalty to a lateness and any other takes one off, so it
	// rises when more than one tick in five is late. At degradedAt the leader hands over.
	latePenalty = 4
	degradedAt  = 60  // 1.5 s of nothing but late ticks
	maxLateness = 100 // forgiven after 10 s without one

	// standBackFor covers the beats still on their way, the followers' patience and an election.
	standBackFor = 3 * patience

	// staleAfter is far above the two beats by which a quiet leader's news of a follower is old.
	staleAfter = 2 * patience

	// applyPatience is longer than a sync that is just short of a stall.
	applyPatience tick = 30

	// crawlAfter leaves time to hand over within 15 s.
	crawlAfter tick = 90
	// lostFetches in a row are blamed on the link.
	lostFetches = 2
	// Nothing shows that such a link is mended, short of leading over it. So the replica declines
	// the shard for a while, and for twice as long each time that it fails again.
	minDecline, maxDecline tick = 300, 9600
	// largePacket is about the least that a link with a wrong MTU loses.
	largePacket = 1 << 10
)

// lateness scores how often something has recently been late.
type lateness int

func (l *lateness) note(late bool) {
	if late {
		*l = min(*l+latePenalty, maxLateness)
	} else {
		*l = max(*l-1, 0)
	}
}

// reply is the last answer to a heartbeat that a leader is known to have had from a
// follower. Each heartbeat tells the follower of it.
type reply struct {
	term uint64
	sent tick // by the follower's count
}

// in is when the reply was sent, or zero if there has been none in that term.
func (r reply) in(term uint64) tick {
	if r.term != term {
		return 0
	}
	return r.sent
}

// age is zero if there has been no reply in that term.
func (r reply) age(term uint64, now tick) tick {
	if r.in(term) == 0 {
		return 0
	}
	return now - r.sent
}

// fetches counts how often in a row a follower was served the same piece of the log.
type fetches struct {
	first   uint64
	repeats int
	served  tick         // the last time
	left    *atomic.Bool // that answer has been written to its connection
}

// crawls reports whether the last answer has long been on its way. That takes no disk, so the link is to blame.
func (f *fetches) crawls(now tick) bool {
	return f.left != nil && !f.left.Load() && now-f.served > crawlAfter
}

func (f *fetches) note(first uint64) {
	if f.repeats++; first != f.first {
		*f = fetches{first: first}
	}
}

// decline is a time in which a replica asks not to be handed the shard.
type decline struct{ until, length tick }

func (d *decline) renew(now tick) {
	switch {
	case now < d.until:
	case now < d.until+maxDecline:
		d.length = min(max(2*d.length, minDecline), maxDecline)
	default:
		d.length = minDecline
	}
	d.until = now + d.length
}

// strike is for a failure that any cut or pause could explain. Only a second within a minute counts.
func (d *decline) strike(now tick) {
	if d.until != 0 && now < d.until+2*minDecline {
		d.renew(now)
	} else {
		*d = decline{until: now}
	}
}

// leaderHealth is how promptly a leader's entries commit.
type leaderHealth struct {
	synced  [lateAfter]uint64 // where its own synced log ended, at the last few ticks
	commits lateness
	// restUntil spaces the hand-overs out, in case every replica is as slow as this one.
	restUntil tick
	backUntil tick // until when it stands back
	jammed    bool // commits are late, and wait for large appends
	decline   decline
	unwilling bool // it was declining the shard when the leader last changed

	// The leader has had since applyFrom to apply its log up to applyGoal.
	applyGoal uint64
	applyFrom tick
}

// watchHealth scores the quorum and each follower, at each tick of a leader.
func (g *group) watchHealth(now tick) {
	if g.applied.Index >= g.health.applyGoal {
		g.health.applyGoal, g.health.applyFrom = g.hard.commit, now
	}
	slot := &g.health.synced[now%lateAfter]
	due := *slot
	late := g.hard.commit < due && g.inTouch(g.desc, now) && !g.linksPrompt(now, false)
	g.health.jammed = g.hard.commit < due && (g.health.jammed || !g.desc.hasQuorum(func(id uint64) bool {
		return id == g.id || g.peers[id].feed.flying < largePacket
	}))
	undelivered := g.undelivered(now)
	g.health.commits.note(undelivered || late && !g.store.starved.Load() && !g.linksPrompt(now, true))
	if undelivered && g.degraded(now) {
		g.health.decline.renew(now)
	}
	if late {
		g.store.census.late++
	} else if g.hard.commit > g.commits[1] {
		g.store.census.prompt++
	}
	g.raft.WithProgress(func(id uint64, _ raft.ProgressType, pr tracker.Progress) {
		if id == g.id {
			*slot = pr.Match
		} else if g.responsive(id, now) && pr.State == tracker.StateReplicate { // one that is down or away is not slow
			g.peers[id].noteLateness(pr.Match < due)
		} else if now-g.peers[id].heard > staleAfter {
			g.peers[id].returning = true
		}
	})
}

// undelivered reports whether commits wait for followers that answer, but do not get what they fetch.
// A starved node's connections break now and then, so with one at either end it takes more to say so.
func (g *group) undelivered(now tick) bool {
	return g.hard.commit < g.entries.last && g.inTouch(g.desc, now) && !g.desc.hasQuorum(func(id uint64) bool {
		if id == g.id {
			return true
		}
		p, enough := g.peers[id], lostFetches
		if p.starved || g.store.starved.Load() {
			enough *= 2
		}
		// If the shard has come back all the same, the others' links are no wider, and the entry must be let through.
		if p.feed.fetches.repeats < enough && (g.health.unwilling || !p.feed.fetches.crawls(now)) {
			return g.responsive(id, now)
		}
		pr, _ := g.progress(id)
		return pr.Match >= p.feed.fetches.first
	})
}

// linksPrompt reports whether a quorum answers heartbeats in time, which takes no
// sync. If it does and commits are late, the followers are slow at their disks, as
// under overload, and would lead no better. Nor would starved ones, who may be excused.
// A leader that waits beats at every tick.
func (g *group) linksPrompt(now tick, excuse bool) bool {
	return g.desc.hasQuorum(func(id uint64) bool {
		return id == g.id || now-g.peers[id].echoed <= lateAfter || excuse && g.peers[id].starved && g.responsive(id, now)
	})
}

// degraded reports whether commits have been late for long enough to hand over.
func (g *group) degraded(now tick) bool {
	return g.health.commits >= degradedAt && now >= g.health.restUntil
}

// appliesLate reports whether this leader has long failed to apply what its followers have committed for it. Such is one
// whose disk cannot keep up with the writes, though no single one stalls. Its commits are prompt, and yet nobody is answered.
func (g *group) appliesLate(now tick) bool {
	return now-g.health.applyFrom > applyPatience && !g.store.starved.Load()
}

// resetHealth runs at every change of leader.
func (g *group) resetHealth(now tick) {
	if g.health.jammed {
		g.health.decline.strike(now)
	}
	rest := g.health.restUntil
	if g.degraded(now) {
		rest = now + maxLateness
	}
	g.health = leaderHealth{restUntil: rest, backUntil: g.health.backUntil, decline: g.health.decline, unwilling: now < g.health.decline.until}
}

// standBack begins to leave the shard to the others, if they are enough to elect a leader.
func (g *group) standBack(now tick) {
	if g.othersCanElect() {
		g.health.backUntil = now + standBackFor
	}
}

func (g *group) othersCanElect() bool {
	others := slices.DeleteFunc(g.candidates(), func(n ident.Node) bool { return n == g.store.self })
	return len(others) > len(g.desc.Voters())/2
}

// standBackUnlessJustDone does not do so twice running: the others may be unable after all.
func (g *group) standBackUnlessJustDone(now tick) {
	if g.health.backUntil+standBackFor <= now {
		g.standBack(now)
	}
}

func (g *group) standsBack(now tick) bool { return now < g.health.backUntil }

// stepAside hands over to any of the others. The next in line might have the
// same trouble, and hand the shard straight back. One that has lately been degraded itself is the last resort.
func (g *group) stepAside(now tick, others []ident.Node) {
	g.standBackUnlessJustDone(now)
	g.store.Env.Rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	g.resign(slices.DeleteFunc(slices.Clone(others), func(n ident.Node) bool {
		r, _ := g.desc.on(n)
		return r.ID == g.id || now < g.peers[r.ID].degradedUntil || g.peers[r.ID].offer.putsOff(now)
	}))
	if !g.handingOver() {
		g.resign(others)
	}
}
