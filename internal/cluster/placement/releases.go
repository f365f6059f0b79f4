package placement

import (
	"maps"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// In mid-deploy, an old node may be unable to read what a new one has saved. So no shard goes from
// a new node to an old one for the sake of balance, and one that has gone there in a fault moves on.

// readsLess reports whether a node's release may be unable to read what another's has saved.
func (ss samples) readsLess(node, than ident.Node) bool {
	return ss.latest().Health[node].Outdated && ss.latest().Health[than].ReadsAll
}

// passOnUnreadable finds another stand-in for each shard whose values wait on the replica that has taken it over.
func (r *round) passOnUnreadable() {
	unreadable := r.samples.latest().Unreadable
	for _, id := range slices.Sorted(maps.Keys(unreadable)) {
		s, from := r.shards[id], unreadable[id]
		if s == nil || busy(s.Shard) || s.Replicas[0] == from || s.host.id != from {
			continue
		}
		for _, to := range slices.Concat(s.Replicas[1:], s.Replicas[:1]) {
			if r.samples.readsLess(from, to) && r.mayTake(s.host, r.byID[to]) {
				r.move(s, r.byID[to])
				break
			}
		}
	}
}
