package placement

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// In mid-deploy, an old node may be unable to read what a new one has saved. So no shard goes from
// a new node to an old one for the sake of balance, and one that has gone there in a fault moves on.

// readsLess reports whether a node's release may be unable to read what another's has saved.
func (b *HostBalancer) readsLess(node, than ident.Node) bool {
	return b.latest()[node].Outdated && b.latest()[than].ReadsAll
}

// passOnUnreadable finds another stand-in for each shard whose values wait on the replica that has taken it over.
func (b *HostBalancer) passOnUnreadable(t *Table, sample Sample, changes StandIns) {
	for id, from := range sample.Unreadable {
		s := t.Shard(id)
		if s == nil || busy(s) || s.Replicas[0] == from || Host(s, func(n ident.Node) bool { return b.reported(1, n) }) != from {
			continue
		}
		takes := func(to ident.Node) bool { return b.readsLess(from, to) && b.mayTake(from, to) }
		if i := slices.IndexFunc(s.Replicas[1:], takes); i >= 0 {
			changes[id] = s.Replicas[1+i]
		} else if takes(s.Replicas[0]) {
			changes[id] = 0
		}
	}
}
