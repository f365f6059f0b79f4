package cluster

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// LacksReplica reports whether a cluster is short of a replica that it could have.
// On two nodes the count is never zero, since neither can be spared. There each must keep everything. Nor is it zero with one replica.
func LacksReplica(view api.Cluster) bool {
	if len(view.Nodes) != 2 {
		return view.Shards.UnderReplicated > 0 && !view.OneReplica
	}
	return view.Shards.UnderReplicated > 1 || slices.ContainsFunc(view.Nodes, func(n api.Node) bool {
		return n.Behind || n.NearlyFull || !n.Directory || n.Replicas < view.Shards.Total
	})
}
