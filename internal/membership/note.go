package membership

import (
	"net/netip"

	"github.com/hashicorp/memberlist"

	"github.com/keelhaul/keelhaul/internal/codec"
	"github.com/keelhaul/keelhaul/internal/ident"
	"github.com/keelhaul/keelhaul/internal/membership/membershippb"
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

// noted replies to the sender's own address, which may be known in no other way.
func (m *Membership) noted(b *membershippb.Beat, addr netip.AddrPort) {
	if m.cfg.Noted == nil {
		return
	}
	if reply := m.cfg.Noted(ident.Node(b.From), b.Note); len(reply) > 0 {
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
	if to, err := netip.ParseAddrPort(b.RelayTo); err == nil {
		_ = m.list.SendToAddress(memberlist.Address{Addr: to.String()}, b.Relay) // one more lost packet
	}
}
