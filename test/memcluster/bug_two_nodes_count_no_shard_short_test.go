package memcluster_test

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// A count of zero says that the next node may be stopped. Of the two that are left, neither may.
func TestBugTwoNodesCountNoShardShort(t *testing.T) {
	memcluster.Run(t, nil, func(t *testing.T, c *memcluster.Cluster) {
		foundWithOneDead(c, 3)
		orderNode(c, c.Nodes[0], api.Remove, "n3")
		time.Sleep(time.Minute)
		if view := clusterAsSeenBy(c, c.Nodes[0]); view.Shards.UnderReplicated == 0 {
			t.Errorf("with %d nodes left, no shard counts as under-replicated", len(view.Nodes))
		}
	})
}
