package memcluster_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/test/memcluster"
)

func TestBugRemovedNodeCountsAsAGoBetween(t *testing.T) {
	for name, cutFirst := range map[string]bool{"removed before the cut": false, "removed while it serves": true} {
		t.Run(name, func(t *testing.T) {
			memcluster.Run(t, freightTypes, func(t *testing.T, c *memcluster.Cluster) {
				c.Found(4, `"shards": 4`)
				defer c.Net.Heal()
				if cutFirst {
					cutLink(c, c.Nodes[0], c.Nodes[1])
				}
				oldDisksCall(c, c.Nodes[2], "/v1/cluster/nodes", `{"name": "n4", "action": "drain"}`)
				time.Sleep(20 * time.Second)
				if status := oldDisksCall(c, c.Nodes[2], "/v1/cluster/nodes", `{"name": "n4", "action": "remove"}`); status != http.StatusOK {
					t.Fatalf("the removal gets %d", status)
				}
				cutLink(c, c.Nodes[0], c.Nodes[1])
				time.Sleep(20 * time.Second)
				chargeFees(t, c, c.Nodes[2], 10)
				if view := clusterAsSeenBy(c, c.Nodes[2]); view.Shards.UnderReplicated != 1 {
					t.Errorf("n3 alone joins the others, and %d shards count as under-replicated", view.Shards.UnderReplicated)
				}
			})
		})
	}
}
