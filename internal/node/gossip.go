package node

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/cluster/membership"
	"github.com/keelhaul/keelhaul/internal/journal"
)

// gossip is the life as a [transport.Gossip].
type gossip struct{ l *life }

// Indirect goes by the node's own version until it has a table. Older peers ignore what it then asks of them.
// Nor does it wait for dead members, as the cluster's version does: the successor of such a disk may need a path to be admitted.
func (g gossip) Indirect() bool {
	if t := g.l.directory.Table(); t != nil {
		older := func(m membership.Member) bool { return m.Version < journal.PathsVersion }
		return t.ClusterVersion >= journal.PathsVersion || !slices.ContainsFunc(g.l.members.View().Members(), older)
	}
	return g.l.cfg.ClusterVersion >= journal.PathsVersion
}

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
