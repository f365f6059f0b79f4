package memcluster_test

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/test/memcluster"
)

func TestBugOneReplicaCountsNoShardShort(t *testing.T) {
	memcluster.Run(t, freightTypes, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"replicas": 1`)
		if time.Sleep(15 * time.Second); clusterAsSeenBy(c, c.Nodes[0]).Shards.UnderReplicated == 0 {
			t.Error("no node can be spared, and no shard counts as short")
		}
	})
}
