//go:build openbugs

package memcluster_test

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/test/memcluster"
)

// n3 reaches both of the others, so under its lead every replica would get its entries.
func TestBugCutLinkStarvesAReplica(t *testing.T) {
	memcluster.Run(t, freightTypes, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3)
		cutLink(c, c.Nodes[0], c.Nodes[1])
		defer c.Net.Heal()
		time.Sleep(5 * time.Second)
		chargeFees(t, c, c.Nodes[2], 20)
		time.Sleep(time.Minute)
		if shards := clusterAsSeenBy(c, c.Nodes[2]).Shards; shards.UnderReplicated > 0 {
			t.Errorf("a minute after one link was cut, %d of %d shards lack a replica", shards.UnderReplicated, shards.Total)
		}
	})
}
