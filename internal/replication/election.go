package replication

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// leaderNews is what a follower knows of its leader.
//
// Raft's own timer is not used: followers never tick. A follower therefore
// stays loyal, refusing all other candidates, until this news makes it forget
// its leader, and a leader is replaced only when a majority has done so.
type leaderNews struct {
	silence  tick    // since its last message for this group
	replyAge tick    // of the latest of our answers that it is known to have had
	overdue  float64 // the quiet of its node, as a multiple of what the transport bears

	refused      bool // its port is closed
	unwilling    bool // gossip has given up on it, or it keeps pausing
	starved      bool // it is, or this node
	excusesStale bool // it is starved, or this node would lead no better
}

// doubtful weighs five kinds of evidence, from the quickest to the slowest: the leader's port is closed, its
// busy node is silent, gossip has given up on it or it keeps pausing, it has missed two beats, or all that
// is heard from it is stale.
func (n leaderNews) doubtful() bool {
	return n.silence > 0 && n.refused ||
		n.overdue >= 1 ||
		n.silence > beat+1 && n.unwilling ||
		n.silence > lenient(patience, n.starved) ||
		n.replyAge > lenient(staleAfter, n.excusesStale)
}

// seconds reports whether the follower joins another that has given the leader up. Followers notice a failure
// a little apart, and the later one should not spoil the campaign.
func (n leaderNews) seconds() bool {
	n.silence, n.overdue = n.silence+stagger, 2*n.overdue
	if n.replyAge > 0 {
		n.replyAge += stagger
	}
	return n.doubtful()
}

// election decides when a replica that has no leader stands. It does no I/O, and reads no clock.
type election struct {
	random func(n int) int // below n

	lost        ident.Node // the leader last given up on
	lostIn      uint64     // that one's term
	noticeDue   tick       // when the next notice of another's ballot is overdue
	campaignAt  tick       // the earliest time, for the first in line
	skipsLine   bool       // at its next turn
	outranUntil tick       // another has lately stood with a shorter log
	ballots     int        // real elections seen since there was a leader
}

// candidacy is how a replica without a leader stands at one tick.
type candidacy struct {
	self  ident.Node
	line  []ident.Node // the voters that could lead, the most preferred first
	slack tick

	eligible   bool // it may ask for votes
	fit        bool // and its node may lead
	needed     bool // the others that are fit are no majority
	slowDisk   bool // its syncs have lately taken over a tick
	syncing    bool // its new term is not on the disk yet
	awaitsVote bool // from a living replica that has promised one
}

// begin starts the replicas' turns.
func (e *election) begin(now tick) { e.campaignAt = now }

func (e *election) leaderFound() { e.ballots, e.lost, e.skipsLine, e.outranUntil = 0, 0, false, 0 }

func (e *election) leaderLost(leader ident.Node, term uint64) { e.lost, e.lostIn = leader, term }

// ballotBegun leaves a real election time to finish, and more after each that
// failed, in case the disks are slow.
//
// Two replicas that each think themselves first in line split the vote, and
// would do so for ever if both then waited equally long. So the lost leader gets its
// place in the line back, which makes all replicas' lines agree if their gossip does.
// A random extra wait covers the case where it does not.
func (e *election) ballotBegun(now, slack tick) {
	failed := min(e.ballots, 2)
	e.lost, e.skipsLine = 0, false
	e.campaignAt = now + slack + ballotTime<<failed + tick(e.random(1+5*failed))
	e.ballots++
}

// ballotNoticed puts off this replica's campaign until another's next notice is overdue. See ballot.go.
func (e *election) ballotNoticed(now, slack tick) {
	e.noticeDue = now + 1 + stagger + slack/2
	e.campaignAt = max(e.campaignAt, e.noticeDue)
}

// outran has this replica stand at once, when the one that went first cannot win for its shorter log.
func (e *election) outran(now tick) {
	e.skipsLine, e.outranUntil = e.lost != 0 && e.ballots == 0, now+patience
}

// replacing reports whether the leader of that term was given up, and its successor's ballot waits for a disk.
func (e *election) replacing(term uint64, now tick) bool {
	return term == e.lostIn && now < e.noticeDue
}

// tick reports whether to stand now. The preferred replica goes first, but may lack the last entry, so all get their turn.
func (e *election) tick(now tick, c candidacy) (stand bool) {
	// One that is unfit, as when it is stopping, may be the only one that can win. It then stands to hand its log on.
	if !c.eligible || !c.fit && !(c.needed && now < e.outranUntil) {
		e.campaignAt = now + 1
	}
	if c.syncing {
		// Its request or its vote has not left, so the ballot's time stands still. The others' disks may be as slow,
		// and their sync may have to wait for one that is under way. So it also allows them twice as long as its own
		// takes, up to the longest ballot.
		e.campaignAt = max(e.campaignAt+1, min(e.campaignAt+3, now+4*ballotTime))
	}
	if c.awaitsVote {
		e.campaignAt = max(e.campaignAt, now+1)
	}
	line := slices.DeleteFunc(slices.Clone(c.line), func(n ident.Node) bool { return n == e.lost })
	turn := stagger + c.slack/2
	place := max(slices.Index(line, c.self), 0)
	if c.slowDisk { // it would only hand over again, at the cost of several more syncs
		place += len(line)
	}
	if e.skipsLine {
		place = 0
	}
	if now < e.campaignAt+turn*tick(place) {
		return false
	}
	e.skipsLine = false
	e.campaignAt = now + turn*tick(len(line)) + tick(e.random(3))
	return true
}
