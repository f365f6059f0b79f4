package membership

import (
	"net/netip"

	"github.com/keelhaul/keelhaul/internal/ident"
)

// Note sends a few bytes to a node in one packet, for its [Config.Noted]. It is
// for a short word with very many nodes, where a connection to each would cost
// far more than the word. A note may be lost, late or repeated.
func (m *Membership) Note(to ident.Node, note []byte) {
	m.mu.Lock()
	addr, ok := m.addrOf(to)
	m.mu.Unlock()
	if ok {
		m.sendNote(addr, note)
	}
}

// noted replies to the sender's own address, which may be known in no other way.
func (m *Membership) noted(from ident.Node, addr netip.AddrPort, note []byte) {
	if m.cfg.Noted == nil {
		return
	}
	if reply := m.cfg.Noted(from, note); len(reply) > 0 {
		m.sendNote(addr, reply)
	}
}

func (m *Membership) sendNote(to netip.AddrPort, note []byte) {
	m.mu.Lock()
	b := m.newBeat()
	m.mu.Unlock()
	b.Note = note
	m.send(b, to)
}
