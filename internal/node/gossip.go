package node

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// gossip is the life as a [transport.Gossip].
type gossip struct{ l *life }

func (g gossip) Alive() (nodes []ident.Node) {
	for _, m := range g.l.members.View().Members() {
		nodes = append(nodes, m.ID)
	}
	return nodes
}

// MayRelay takes any node until there is a table, so that a cluster can be founded and joined.
func (g gossip) MayRelay(id ident.Node) bool {
	t := g.l.directory.Table()
	return t == nil || t.Seated(id)
}

func (g gossip) HeardSince(id ident.Node, t time.Time) bool { return g.l.members.HeardSince(id, t) }

func (g gossip) Signal(to ident.Node, packet []byte) { g.l.members.Signal(to, packet) }

func (g gossip) Admitted(id ident.Node) bool {
	if t := g.l.directory.Table(); t != nil {
		return t.Seated(id)
	}
	m, _ := g.l.members.View().Member(id)
	return m.Enrolled()
}

// undialled names the peers that are reached by another path than the direct one, by connections or by gossip.
func (l *life) undialled() (names []string) {
	peers := l.members.Unheard()
	for _, i := range l.transport.Indirect() {
		peers = append(peers, i.Peer)
	}
	for _, id := range peers {
		if m, alive := l.members.View().Member(id); alive {
			names = append(names, m.Name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func (l *life) signalled(from ident.Node, packet []byte) {
	if l.wired.Load() {
		l.transport.Signalled(from, packet)
	}
}
