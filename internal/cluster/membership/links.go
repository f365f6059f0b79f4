package membership

import (
	"maps"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// Contacts go round a link that drops gossip's packets, so the lease shows nothing of it until the node
// between is stopped. Connections may pass that link well. So this node notes who answers it directly.

// unheardAfter is how many questions in a row a running peer must miss.
const unheardAfter = 4

// links is what has come of this node's own questions, by peer. Membership's lock guards it.
type links map[ident.Node]link

type link struct {
	answered bool    // ever
	asked    instant // the question that is awaited, or never
	missed   int
}

// ask notes a question. The one before counts as missed only if others have heard the peer since, so a dead one misses none.
func (l links) ask(peer ident.Node, now, contact instant) {
	switch k := l[peer]; {
	case k.asked == never:
		l[peer] = link{k.answered, now, k.missed}
	case contact > k.asked:
		l[peer] = link{k.answered, now, k.missed + 1}
	}
}

func (l links) keep(seated map[ident.Node]int) {
	maps.DeleteFunc(l, func(id ident.Node, _ link) bool {
		_, kept := seated[id]
		return !kept
	})
}

// linkedSeat is a peer that is in touch.
type linkedSeat struct {
	Seat
	link
}

func (k link) unheard() bool { return k.missed >= unheardAfter }

func (m *Membership) linkedSeats() (peers []linkedSeat) {
	m.mu.Lock()
	defer m.mu.Unlock()
	now := m.clock.now()
	for i, s := range m.contacts.seats {
		if s.ID != 0 && s.ID != m.name.id && now.since(m.contacts.last[i]) < leaseTerm {
			peers = append(peers, linkedSeat{s, m.links[s.ID]})
		}
	}
	return peers
}

// Unheard lists the peers of which this node has news only through others.
func (m *Membership) Unheard() (nodes []ident.Node) {
	for _, p := range m.linkedSeats() {
		if p.unheard() {
			nodes = append(nodes, p.ID)
		}
	}
	return nodes
}

// ThinlyLinked reports whether the loss of another node, machine or zone might part this node from some that are left. If no node
// says so, it cannot: each, with those that it would still hear directly, is then over half of them, so any two such groups overlap.
func (m *Membership) ThinlyLinked() bool {
	// A margin is the nodes that are heard, less those that are not.
	margin, anyUnheard := 1, false
	machines, zones := map[string]int{}, map[string]int{}
	for _, p := range m.linkedSeats() {
		weight := 1
		if p.unheard() {
			weight, anyUnheard = -1, true
		}
		margin += weight
		machines[p.Machine] += weight
		zones[p.Zone] += weight
	}
	delete(machines, m.cfg.Self.Machine)
	delete(zones, m.cfg.Self.Zone)
	worstLoss := 1
	for _, domains := range []map[string]int{machines, zones} {
		for _, loss := range domains {
			worstLoss = max(worstLoss, loss)
		}
	}
	return anyUnheard && margin <= worstLoss
}

// SinglyLinked reports whether there are several peers, and at most one is known to answer
// directly. Unlike [Membership.ThinlyLinked] it is true from a node's start until that is disproved.
func (m *Membership) SinglyLinked() bool {
	peers, heard := m.linkedSeats(), 0
	for _, p := range peers {
		if p.answered && !p.unheard() {
			heard++
		}
	}
	return len(peers) > 1 && heard < 2
}
