package replication

import "go.etcd.io/raft/v3"

// Raft gives a hand-over up after 1.5 s. But the transferee, the replica that is to take over, asks for votes only once
// its new term is synced, which on a slow disk is later than that. A leader that had gone on meanwhile would be deposed
// by the request, and refuse it for the entries that the transferee lacks. Its successor would do the same in turn.
//
// A transferee that stands answers none of its leader's heartbeats. So the hand-over lasts as long as that silence.

// maxStanding covers two syncs that are just short of a stall: the transferee's own, and the one under way before it.
const maxStanding tick = 40

// order is a leader's word to its transferee to take over. It is zero unless that may yet be obeyed.
type order struct {
	transferee uint64
	at         tick // when it was first sent
}

func (g *group) noteOrder(transferee uint64) {
	if g.order.transferee != transferee {
		g.order = order{transferee, g.store.now()}
	}
}

// reviewOrder ends a hand-over that Raft has given up, unless the transferee may be standing.
func (g *group) reviewOrder(now tick) {
	if g.order.transferee == raft.None || g.raft.BasicStatus().LeadTransferee != raft.None {
		return
	}
	s, p := g.store, g.peers.byID[g.order.transferee]
	silent := p.echoed <= g.order.at || now-p.echoed > stagger+s.slack()
	gone := s.Transport.Refused(p.node) || !s.Advisor.Willing(p.node)
	if !silent || gone || now >= g.order.at+maxStanding+s.slack() {
		g.order = order{}
	}
}

// That a transferee keeps up with this leader does not show that the other voters can hear it. If they cannot, it
// deposes the leader and loses the election. Nothing short of trying tells, and each try ends the work that is under
// way. A transferee that was not seen to lead is put off, for twice as long each time, so that any work can end.
const minPutOff, maxPutOff tick = 50, maxDecline

// offer is the latest hand-over to a peer. It is zero if the peer has led since.
type offer struct{ until, length tick }

func (o *offer) note(now tick) {
	if !o.putsOff(now) {
		o.length = min(max(2*o.length, minPutOff), maxPutOff)
		o.until = now + o.length
	}
}

func (o offer) putsOff(now tick) bool { return now < o.until }

// takeover follows a new leader through the work that waited for its election: its own first entry, then the host's
// fence, then the turns that have piled up. Each is proposed only when the one before is applied. To hand the shard to
// the preferred replica in the middle would make those turns wait for a second election, and for all three again.
type takeover struct {
	rounds int    // how many have begun
	last   uint64 // the end of the latest
	waits  bool   // one of them is under way
}

// takeoverRounds has one to spare, for turns that only just missed theirs.
const takeoverRounds = 4

// note runs at each tick of a leader.
func (b *takeover) note(applied, last uint64) {
	if applied >= b.last && last > b.last && b.rounds < takeoverRounds {
		b.rounds, b.last = b.rounds+1, last
	}
	b.waits = applied < b.last
}
