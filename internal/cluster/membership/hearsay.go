package membership

import (
	"net/netip"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// When a whole cluster starts, or a cut heals, memberlist must bring every node
// two rumours of hundreds of others: that each is there, and then that it is
// willing. That takes time in proportion to the cluster. The lease's contacts say
// both things of the whole roster in one packet, and spread in a second or two at
// any size. So the view takes their word wherever memberlist has no later one.

// hearsay lists the seats that have been in touch within the reprieve, and that
// memberlist does not know, or of which it has old news. The caller holds mu.
func (m *Membership) hearsay(now instant, reprieve time.Duration) []Member {
	members := make([]Member, 0, len(m.census.hearsay))
	for i, s := range m.contacts.seats {
		p, known := m.census.latest[s.ID]
		// A contact is never dated late, so one dated after a rumour's arrival is newer
		// than the rumour. That a node is starting is old news whenever it arrives.
		outdated := p.Willing != m.contacts.willing[i] && (p.starting || p.heard < m.contacts.last[i])
		if s.ID == m.name.id || known && !(outdated && p.present(m.self.Cluster)) {
			continue
		}
		// It takes a fresher contact to enter the view than to stay in it, or late
		// news of a node's last moments would bring it back from the dead.
		if age := now.since(m.contacts.last[i]); age >= reprieve || age >= reprieve/2 && !m.View().Alive(s.ID) {
			continue
		}
		if !known {
			p.Member = s.member(m.self.Cluster)
		}
		p.Willing = m.contacts.willing[i]
		members = append(members, p.Member)
	}
	return members
}

// fading returns a few of the members that only a contact keeps in the view, and
// not for much longer. Contacts spread by chance, so now and then a live member's is
// late. It is asked directly, twice, before it is dropped. The caller holds mu.
func (m *Membership) fading(now instant) (peers []netip.AddrPort) {
	view := m.View()
	late := reprieveTime(len(view.members), m.roundTrip) - 2*beatInterval - m.roundTrip
	for i, s := range m.contacts.seats {
		if now.since(m.contacts.last[i]) < late || s.ID == m.name.id || !view.Alive(s.ID) {
			continue
		}
		if e, known := m.census.latest[s.ID]; known && e.gone == never {
			continue // memberlist keeps it there
		}
		if addr, ok := m.addrOf(s.ID); ok && len(peers) < hurryFanout {
			peers = append(peers, addr)
		}
	}
	return peers
}

// member describes the node as far as the roster can. Its version is not known,
// and it is behind until it says otherwise: this is how a node returns from a long cut.
func (s Seat) member(c ident.Cluster) Member {
	return Member{ID: s.ID, Name: s.Name, Addr: s.Addr, Resolved: s.Resolved, URL: s.URL, Machine: s.Machine, Zone: s.Zone, Cluster: c, Behind: true}
}
