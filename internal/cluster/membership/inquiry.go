package membership

import (
	"net/netip"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/cluster/membership/membershippb"
)

// A profile has room for only the last few moves. A life whose profile does not show when its disk left
// our home for it may have moved often while we were away, or be a copy that has. So it is asked, and is
// taken for a copy until it has answered. It answers anybody, since both ends may be waiting for that.

// inquiry is that question to one life.
type inquiry struct {
	to       process
	addr     netip.AddrPort
	left     ident.Move // its number is zero until the answer
	answered bool
	asked    instant
}

// departure is the last of these moves from that place.
func departure(moves []ident.Move, from ident.Place) (_ ident.Move, found bool) {
	for _, m := range slices.Backward(moves) {
		if m.From == from {
			return m, true
		}
	}
	return ident.Move{From: from}, false
}

// inquire begins the inquiries that these lives call for, and ends all others.
func (t *twins) inquire(lives map[ident.Node][]life) {
	before := t.inquiries
	t.inquiries = map[gossipName]*inquiry{}
	for id, all := range lives {
		home := t.homes.Home(id).Place
		for _, l := range all {
			left, shown := departure(l.moves[:], home)
			if home == 0 || home == l.process().place || shown {
				continue
			}
			q := before[l.gossipName]
			if q == nil || q.left.From != home {
				q = &inquiry{to: l.process(), addr: l.addr, left: left}
			}
			t.inquiries[l.gossipName] = q
		}
	}
}

// askInquiries sends the questions that are due.
func (m *Membership) askInquiries() {
	questions := map[*membershippb.Beat]netip.AddrPort{}
	m.mu.Lock()
	now := m.clock.now()
	for _, q := range m.twins.inquiries {
		if !q.answered && (q.asked == never || now.since(q.asked) >= challengeGap) {
			b := m.newBeat()
			q.asked, b.AskLeft = now, uint32(q.left.From)
			questions[b] = q.addr
		}
	}
	m.mu.Unlock()
	for b, addr := range questions {
		m.send(b, addr)
	}
}

// receiveInquiry handles a question or its answer.
func (m *Membership) receiveInquiry(b *membershippb.Beat, addr netip.AddrPort) {
	m.mu.Lock()
	answer := m.newBeat()
	for _, q := range m.twins.inquiries {
		if q.to == (process{ident.Node(b.From), ident.PlaceOf(addr)}) && !q.answered && uint32(q.left.From) == b.Left.GetFrom() {
			q.left.Syncs, q.answered, m.census.dirty = b.Left.Syncs, true, true
		}
	}
	m.mu.Unlock()
	if b.AskLeft != 0 {
		left, _ := departure(m.twins.moves, ident.Place(b.AskLeft))
		answer.Left = &membershippb.Move{From: b.AskLeft, Syncs: left.Syncs}
		m.send(answer, addr)
	}
}
