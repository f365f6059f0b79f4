package replication

import "sync/atomic"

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

// leaderHealth decides whether a leader keeps its group, from how promptly its entries commit. It does no I/O.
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

// commitSample is how a leader stands at one tick.
type commitSample struct {
	synced, commit, applied uint64 // indexes in its own log

	linksLate   bool // a quorum is in touch, but answers heartbeats late
	excused     bool // by a starved node at either end
	undelivered bool // the followers answer, but do not get what they fetch
	awaitsLarge bool // every quorum has a large append on its way
}

// observe runs at each tick of a leader. It returns the index that followers
// should have by now, and whether the links keep that from being committed.
func (h *leaderHealth) observe(now tick, s commitSample) (due uint64, late bool) {
	if s.applied >= h.applyGoal {
		h.applyGoal, h.applyFrom = s.commit, now
	}
	due, h.synced[now%lateAfter] = h.synced[now%lateAfter], s.synced
	late = s.commit < due && s.linksLate
	h.jammed = s.commit < due && (h.jammed || s.awaitsLarge)
	h.commits.note(s.undelivered || late && !s.excused)
	if s.undelivered && h.degraded(now) {
		h.decline.renew(now)
	}
	return due, late
}

// symptoms are what else may be wrong with a leader.
type symptoms struct {
	unfit            bool // its node may not lead
	outOfReach       bool // too many followers cannot call it
	replaying        bool // it is new, and far from having applied its log
	starved          bool
	isolated         bool // it can call nobody
	learnerUnreached bool
}

// verdict says to whom a leader should hand its group, if there is such a replica.
type verdict int

const (
	stay verdict = iota
	mustResign
	toComplainer
	toAnyOther
	toApplied
	toFasterDisk
	toBetterLinked
	toPreferred
)

// judge weighs the reasons to hand over, the gravest first. The milder ones count only at a beat.
func (h *leaderHealth) judge(now tick, s symptoms) verdict {
	switch {
	case s.unfit:
		return mustResign
	case s.outOfReach:
		return toComplainer
	case h.degraded(now):
		return toAnyOther
	case s.replaying:
		return toApplied
	case now%beat != 0:
		return stay
	case now-h.applyFrom > applyPatience && !s.starved:
		// Its disk cannot keep up, though no single write stalls. Commits are prompt, and yet nobody is answered.
		return toFasterDisk
	case s.isolated:
		return toBetterLinked
	case s.learnerUnreached:
		h.decline.renew(now) // or the shard would come straight back
		return toBetterLinked
	}
	return toPreferred
}

// degraded reports whether commits have been late for long enough to hand over.
func (h *leaderHealth) degraded(now tick) bool { return h.commits >= degradedAt && now >= h.restUntil }

// failing reports whether it is half way to that.
func (h *leaderHealth) failing() bool { return h.commits >= degradedAt/2 }

// declines reports whether the replica asks not to be handed the shard.
func (h *leaderHealth) declines(now tick) bool { return now < h.decline.until }

// roleChanged runs at every change of role or of leader.
func (h *leaderHealth) roleChanged(now tick) {
	if h.jammed {
		h.decline.strike(now)
	}
	rest := h.restUntil
	if h.degraded(now) {
		rest = now + maxLateness
	}
	*h = leaderHealth{restUntil: rest, backUntil: h.backUntil, decline: h.decline, unwilling: h.declines(now)}
}

func (h *leaderHealth) leaderFound() { h.backUntil = 0 }

// standBack begins to leave the shard to the others, if they are enough to elect a leader.
func (h *leaderHealth) standBack(now tick, othersCanElect bool) {
	if othersCanElect {
		h.backUntil = now + standBackFor
	}
}

// standBackUnlessJustDone does not do so twice running: the others may be unable after all.
func (h *leaderHealth) standBackUnlessJustDone(now tick, othersCanElect bool) {
	if h.backUntil+standBackFor <= now {
		h.standBack(now, othersCanElect)
	}
}

func (h *leaderHealth) standsBack(now tick) bool { return now < h.backUntil }
