package membership

import (
	"net/netip"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// A node that has crashed and started elsewhere is listed twice until memberlist condemns its last life.
// To tell that from a twin sooner, the life that counts is asked directly whether it is still there.
const (
	// A rival that is starting has its disk checked before it serves, so a wrong verdict on
	// a slow node is soon undone. One that serves already must wait for a [leaseTerm].
	briefChallenge = 400 * time.Millisecond

	challengeGap    = 100 * time.Millisecond // at least, between two rounds
	challengeRounds = 2                      // unanswered, so that a pause of our own is no verdict
	challengeCopies = 3                      // at most, of a round's packet
)

// challenge is the questioning of a life that has a rival.
type challenge struct {
	addr     netip.AddrPort
	patience time.Duration

	first, last instant // of the rounds since its last word
	rounds      int

	answered bool // ever
	silent   bool // for too long
}

// challenge returns the life's, which begins if need be.
func (t *twins) challenge(before map[gossipName]*challenge, l, rival life) *challenge {
	c := before[l.gossipName]
	if c == nil {
		c = &challenge{addr: l.addr, patience: leaseTerm}
		if rival.starting {
			c.patience = briefChallenge
		}
	}
	if c.answered && !rival.starting {
		c.patience = leaseTerm
	}
	t.challenges[l.gossipName] = c
	return c
}

// heardAt notes a packet from a process. It reports whether that changes the choice among lives.
func (t *twins) heardAt(p process) (changed bool) {
	for name, c := range t.challenges {
		if name.id == p.id && ident.PlaceOf(c.addr) == p.place {
			changed = changed || c.silent || !c.answered
			c.rounds, c.answered, c.silent = 0, true, false
		}
	}
	return changed
}

// judge passes the verdicts that are due, and reports whether there was one.
func (t *twins) judge(now instant, roundTrip time.Duration) (changed bool) {
	for _, c := range t.challenges {
		if !c.silent && c.rounds >= challengeRounds && now.since(c.first) >= c.patience+4*roundTrip {
			c.silent, changed = true, true
		}
	}
	return changed
}

// askChallenged sends the rounds that are due.
func (m *Membership) askChallenged() {
	var to []netip.AddrPort
	m.mu.Lock()
	now := m.clock.now()
	for _, c := range m.twins.challenges {
		if c.last != never && now.since(c.last) < challengeGap {
			continue
		}
		if c.rounds++; c.rounds == 1 {
			c.first = now
		}
		c.last = now
		for range min(c.rounds, challengeCopies) {
			to = append(to, c.addr)
		}
	}
	if len(to) == 0 {
		m.mu.Unlock()
		return
	}
	question := m.newBeat()
	m.mu.Unlock()
	question.Clock = uint64(now)
	m.send(question, to...)
}
