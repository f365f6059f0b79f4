package membership

import (
	"net/netip"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/cluster/membership/membershippb"
)

const (
	// leaseTerm is how long contact with a majority counts. The promise is that
	// a node stops within 5 s of a cut; the rest is for the work in flight.
	leaseTerm = 4 * time.Second

	// beatInterval is the time between a node's questions. Each starts an
	// exchange in which both sides learn the other's contacts.
	beatInterval = 250 * time.Millisecond

	// A node whose lease has less than hurryWithin left asks hurryFanout peers
	// at a time. After a cut, half of its questions may go unanswered just when
	// it needs news of nearly every node that is left.
	hurryWithin = 2500 * time.Millisecond
	hurryFanout = 4
)

// InMajority reports whether this node has a seat, and has been in two-way
// contact with more than half of the roster within the last four seconds. It
// reads the clock itself, so it is right in the first instant after a pause.
func (m *Membership) InMajority() bool { return m.clock.now() < instant(m.leaseEnd.Load()) }

// LeaseOutlasted is longer than a lease, also by a clock that runs slow.
const LeaseOutlasted = leaseTerm + leaseTerm/50

// A requirement holds within one history, since the versions of two do not compare.
type requirement struct {
	history ident.History
	table   uint64
}

// requiredNow needs mu.
func (m *Membership) requiredNow() uint64 {
	if m.required.history != m.self.History {
		return 0
	}
	return m.required.table
}

// LeasedWith reports whether this node has the lease, and none of the contacts on which that rests has required a later
// table than this. So once a quorum has had a [Stamp.Required] for [LeaseOutlasted], it is false wherever that is lacking.
func (m *Membership) LeasedWith(table uint64) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.InMajority() && table >= m.requiredNow()
}

// LeaseSpell counts how often the lease has been gained. Read after [Membership.InMajority], it shows a lapse that is over already.
func (m *Membership) LeaseSpell() uint64 { return m.leaseSpell.Load() }

// LeaseAge is how long ago the contact with a majority was, on which the lease rests.
func (m *Membership) LeaseAge() time.Duration {
	return m.clock.now().since(instant(m.leaseEnd.Load()).add(-leaseTerm))
}

// LeaseEnding reports whether the lease has less than a beat left. One that is never further
// from its end than that does not last from one renewal to the next.
func (m *Membership) LeaseEnding() bool { return m.LeaseAge() > leaseTerm-beatInterval }

// HeardSince reports whether a node has answered a question since that time, ours or another's.
// Of one without a seat only the view knows anything, and so it is taken at its word.
func (m *Membership) HeardSince(id ident.Node, since time.Time) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if _, seated := m.contacts.index[id]; !seated || !m.contacts.seated() {
		return m.View().Alive(id)
	}
	return m.clock.now().since(m.contacts.with(id)) < time.Since(since)
}

// SetRoster gives the admitted nodes, indexed by seat number, as that version of the table has them. A lease gained
// under the last roster runs its term, which leaves time to reach the new seats.
func (m *Membership) SetRoster(seats []Seat, table uint64) {
	m.mu.Lock()
	wasSeated := m.contacts.seated()
	m.contacts.reseat(seats)
	m.contacts.table = table
	m.links.keep(m.contacts.index)
	m.census.dirty = m.census.dirty || m.twins.contested()
	m.wallClocks.keep(seats, m.cfg.Self)
	m.contacts.declare(m.self.Willing)
	newlySeated := m.contacts.seated() && !wasSeated
	m.renew(m.clock.now())
	m.mu.Unlock()
	if newlySeated {
		m.beat()
	}
}

// SetRetired gives the nodes that have lost their seats. They get no help towards a lease: one that
// a forced recovery gave up while it hung would otherwise work on until it had fetched the new roster.
func (m *Membership) SetRetired(nodes []ident.Node) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.retired = slices.Sorted(slices.Values(nodes))
	for _, id := range nodes {
		delete(m.census.lastKnown, id)
	}
}

// WithholdLease ends the lease at once, and keeps it from being renewed, or allows it again.
// Meanwhile this node helps no other to a lease.
func (m *Membership) WithholdLease(withheld bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.withheld = withheld
	m.renew(m.clock.now())
}

// renew extends the lease as far as the contacts allow, and signals any change.
// The caller holds mu.
func (m *Membership) renew(now instant) {
	end := instant(m.leaseEnd.Load())
	lapsed := end <= now
	switch {
	case !m.contacts.seated() || m.withheld:
		end = never
	case m.cfg.NoLease:
		end = now.add(24 * time.Hour)
	default:
		end = max(end, m.contacts.majority(now).add(leaseTerm))
	}
	if lapsed && now < end {
		m.leaseSpell.Add(1)
	}
	m.leaseEnd.Store(int64(end))

	// A lease may lapse during a pause and be back before we look. Somebody may
	// have seen the gap and be waiting for its end, so that is a change too.
	if held := now < end; held != m.held || held && lapsed {
		if m.held {
			m.metrics.lapses.Inc()
		}
		m.held = held
		m.wallClocks.firstLeased.CompareAndSwap(int64(never), int64(now))
		m.signal()
		m.log.leaseChanged(held, len(m.contacts.index))
	}
}

// beat asks a few peers for their contacts.
func (m *Membership) beat() {
	m.mu.Lock()
	now := m.clock.now()
	m.renew(now)
	m.distances.review(now)
	peers := slices.Concat(m.choosePeers(now), m.clocksToAsk(now), m.fading(now))
	question := m.newBeat()
	m.mu.Unlock()

	question.Clock = uint64(now)
	m.send(question, peers...)
}

// choosePeers picks at random among the seats that are in touch, to keep the
// lease, and among those that are silent, to notice their return. It takes only
// addresses from the view, so the lease is right even when gossip is wrong.
// The caller holds mu.
func (m *Membership) choosePeers(now instant) []netip.AddrPort {
	inTouch := make([]ident.Node, 0, len(m.contacts.seats))
	var silent []ident.Node
	for i, s := range m.contacts.seats {
		switch {
		case s.ID == 0 || s.ID == m.name.id:
		case now.since(m.contacts.last[i]) < leaseTerm:
			inTouch = append(inTouch, s.ID)
		default:
			silent = append(silent, s.ID)
		}
	}
	fanout := 1
	if !m.contacts.seated() {
		// There is no lease to keep, but stamps and member lists still matter.
		for id := range m.census.addrs {
			inTouch = append(inTouch, id)
		}
	} else if instant(m.leaseEnd.Load()).since(now) < hurryWithin {
		fanout = hurryFanout
	}

	// Everybody knocking at one silent seat would flatten the node that comes back to it.
	if m.cfg.Env.Rand.IntN(len(inTouch)+1) >= 2*len(silent) {
		silent = nil
	}

	var peers []netip.AddrPort
	for _, seats := range [][]ident.Node{inTouch, silent} {
		for range min(fanout, len(seats)) {
			i := m.cfg.Env.Rand.IntN(len(seats))
			if addr, ok := m.addrOf(seats[i]); ok {
				peers = append(peers, addr)
				m.links.ask(seats[i], now, m.contacts.with(seats[i]))
			}
			seats[i], seats = seats[0], seats[1:]
		}
	}
	return peers
}

// addrOf prefers gossip's address for a node to the roster's. A seat that has a
// host name has none until seek has found it. The caller holds mu.
func (m *Membership) addrOf(id ident.Node) (netip.AddrPort, bool) {
	if addr, ok := m.census.addrs[id]; ok {
		return addr, true
	}
	if i, ok := m.contacts.index[id]; ok {
		return m.census.locate(id, m.contacts.seats[i].Addr)
	}
	return netip.AddrPort{}, false
}

// receive handles a lease packet.
func (m *Membership) receive(packet []byte) {
	var b membershippb.Beat
	if b.UnmarshalVT(packet) != nil {
		return
	}
	from := ident.Node(b.From)
	addr, err := netip.ParseAddrPort(b.Addr)
	if err != nil || from == 0 || from == m.name.id {
		return
	}

	m.mu.Lock()
	if ours, theirs := m.self.Cluster, ident.Cluster(b.Cluster); foreign(ours, theirs) {
		m.mu.Unlock()
		m.log.refused(from.String(), b.Addr, theirs, ours)
		return
	}
	if len(b.Relay) > 0 {
		m.mu.Unlock()
		m.relay(&b)
		return
	}
	now := m.clock.now()
	sender := process{from, ident.PlaceOf(addr)}
	if b.AskLeft != 0 || b.Left != nil {
		m.mu.Unlock()
		m.receiveInquiry(&b, addr)
		return
	}
	if len(b.AskShards)+len(b.Shards) > 0 {
		m.mu.Unlock()
		m.receiveSet(&b, addr)
		return
	}
	if b.Refusal == "" && m.twins.heardAt(sender) { // one that refuses us must not keep out one that would not
		m.census.dirty = true
	}
	if b.Refusal != "" || !m.twins.accepts(from, sender.place) {
		m.mu.Unlock()
		m.receiveFromTwin(&b, addr)
		return
	}
	stamp := Stamp{Table: b.Table, Syncs: b.Syncs, History: ident.History(b.History), Halted: b.Halted}
	estranged := m.self.History.Differs(stamp.History)
	if estranged {
		b.Note, b.Echo, stamp.Syncs = nil, 0, 0
	} else if m.self.History != 0 {
		m.required = requirement{m.self.History, max(m.requiredNow(), b.Required)}
	}
	if m.self.History != 0 && stamp.History != m.self.History {
		stamp.Table = 0
	}
	if asked := instant(b.Echo); now.add(-leaseTerm) < asked && asked <= now {
		m.roundTrip += (now.since(asked) - m.roundTrip) / 8
		m.links[from] = link{answered: true}
		m.distances.note(from, asked, now)
		m.noteWallClock(from, b.Wall, b.Median, asked, now)
		if !m.contacts.outdatedBy(stamp.Table, b.Rows) { // or else its stamp leads to the new roster
			m.contacts.touch(from, asked)
			m.contacts.merge(from, asked, b.Ages, b.Rows)
		}
		m.renew(now)
		m.compareLists(from, addr, b.Census, now)
	}
	var answer *membershippb.Beat
	if _, retired := slices.BinarySearch(m.retired, from); (retired || estranged || m.withheld) && b.Clock != 0 {
		answer = m.newBeat() // only its stamp, which leads to the new roster or to a greeting
	} else if b.Clock != 0 {
		answer = m.newBeat()
		answer.Echo, answer.Ages, answer.Rows = b.Clock, m.contacts.ages(now), m.contacts.rows
		answer.Wall, answer.Median = m.tellWallClock()
		if b.Echo == 0 {
			answer.Clock = uint64(now) // ask in return
		}
	}
	m.mu.Unlock()

	if answer != nil {
		m.send(answer, addr)
	}
	if len(b.Note) > 0 {
		m.noted(&b, addr)
	}
	if len(b.Signal) > 0 && m.cfg.Signalled != nil {
		m.cfg.Signalled(from, b.Signal)
	}
	if m.cfg.Heard != nil {
		m.cfg.Heard(from, stamp)
	}
}

// newBeat fills in what every beat says. The caller holds mu.
func (m *Membership) newBeat() *membershippb.Beat {
	return &membershippb.Beat{
		From:    uint64(m.name.id),
		Cluster: uint64(m.self.Cluster),
		History: uint64(m.self.History),
		Halted:  m.withheld,
		Addr:    m.addr.String(),
		Census:  m.census.digest,

		Required: m.requiredNow(),
	}
}

// send goes through memberlist, so that beats get its label and its encryption.
func (m *Membership) send(b *membershippb.Beat, to ...netip.AddrPort) {
	if len(to) == 0 {
		return
	}
	m.stamp(b)
	packet := codec.Encode(b)
	for _, addr := range to {
		m.sendAsItIs(addr, packet)
	}
}

func (m *Membership) stamp(b *membershippb.Beat) {
	if m.cfg.Stamp != nil {
		s := m.cfg.Stamp()
		b.Table, b.Syncs, b.Required = s.Table, s.Syncs, max(b.Required, s.Required)
	}
}
