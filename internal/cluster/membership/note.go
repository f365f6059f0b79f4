package membership

import (
	"net/netip"

	"github.com/hashicorp/memberlist"

	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/cluster/membership/membershippb"
)

// Note sends a few bytes to a node in one packet, for its [Config.Noted]. It is
// for a short word with very many nodes, where a connection to each would cost
// far more than the word. A note may be lost, late or repeated.
func (m *Membership) Note(to ident.Node, note []byte) {
	m.mu.Lock()
	addr, ok := m.addrOf(to)
	m.mu.Unlock()
	if ok {
		m.sendNote(addr, netip.AddrPort{}, note)
	}
}

// NoteVia is [Membership.Note] by way of a third node, through which the reply comes too. That node only
// forwards the packet, so the receiver judges its sender as ever. A note has no clock, and so renews no lease.
func (m *Membership) NoteVia(via, to ident.Node, note []byte) {
	m.mu.Lock()
	addr, ok := m.addrOf(to)
	relay, known := m.addrOf(via)
	m.mu.Unlock()
	if ok && known {
		m.sendNote(addr, relay, note)
	}
}

// maxHops is more than any chain of contacts has. It ends a loop among nodes whose chains have just changed.
const maxHops = 16

// NoteAlongContacts is [Membership.Note] by way of as many nodes as it takes. Each forwards the packet to the
// peer that last brought it word of the receiver. So it has a way whenever the lease has news of that node.
func (m *Membership) NoteAlongContacts(to ident.Node, note []byte) {
	m.mu.Lock()
	b := m.newBeat()
	m.mu.Unlock()
	b.Note, b.Forwarded = note, true
	m.stamp(b)
	m.forward(to, codec.Encode(b), maxHops)
}

func (m *Membership) forward(to ident.Node, packet []byte, hops uint32) {
	m.mu.Lock()
	next, b := m.contacts.towards(to), m.newBeat()
	addr, ok := m.addrOf(next)
	m.mu.Unlock()
	switch {
	case !ok:
	case next == to:
		m.sendAsItIs(addr, packet)
	case hops > 0:
		b.Relay, b.ForwardTo, b.Hops = packet, uint64(to), min(hops, maxHops)-1
		m.send(b, addr)
	}
}

// Signal sends a few bytes to a node's [Config.Signalled], as [Membership.Note] does.
func (m *Membership) Signal(to ident.Node, packet []byte) {
	m.mu.Lock()
	addr, ok := m.addrOf(to)
	b := m.newBeat()
	m.mu.Unlock()
	if b.Signal = packet; ok {
		m.send(b, addr)
	}
}

// noted replies to the sender's own address, which may be known in no other way.
func (m *Membership) noted(b *membershippb.Beat, addr netip.AddrPort) {
	if m.cfg.Noted == nil {
		return
	}
	if reply := m.cfg.Noted(ident.Node(b.From), b.Note); len(reply) > 0 && b.Forwarded {
		m.NoteAlongContacts(ident.Node(b.From), reply)
	} else if len(reply) > 0 {
		via, _ := netip.ParseAddrPort(b.Via) // zero if the note came directly
		m.sendNote(addr, via, reply)
	}
}

// sendNote sends directly if via is zero.
func (m *Membership) sendNote(to, via netip.AddrPort, note []byte) {
	m.mu.Lock()
	b := m.newBeat()
	m.mu.Unlock()
	b.Note = note
	if !via.IsValid() {
		m.send(b, to)
		return
	}
	b.Via = via.String()
	m.stamp(b)
	m.send(&membershippb.Beat{From: b.From, Cluster: b.Cluster, Addr: b.Addr, Relay: codec.Encode(b), RelayTo: to.String()}, via)
}

// relay is the third node's part.
func (m *Membership) relay(b *membershippb.Beat) {
	if b.ForwardTo != 0 {
		m.forward(ident.Node(b.ForwardTo), b.Relay, b.Hops)
	} else if to, err := netip.ParseAddrPort(b.RelayTo); err == nil {
		m.sendAsItIs(to, b.Relay)
	}
}

func (m *Membership) sendAsItIs(to netip.AddrPort, packet []byte) {
	_ = m.list.SendToAddress(memberlist.Address{Addr: to.String()}, packet) // a failed send is one more lost packet
}
