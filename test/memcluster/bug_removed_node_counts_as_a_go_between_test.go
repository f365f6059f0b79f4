package memcluster_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/test/memcluster"
)

func TestBugRemovedNodeCountsAsAGoBetween(t *testing.T) {
	memcluster.Run(t, freightTypes, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(4, `"shards": 4`)
		oldDisksCall(c, c.Nodes[2], "/v1/cluster/nodes", `{"name": "n4", "action": "drain"}`)
		time.Sleep(20 * time.Second)
		if status := oldDisksCall(c, c.Nodes[2], "/v1/cluster/nodes", `{"name": "n4", "action": "remove"}`); status != http.StatusOK {
			t.Fatalf("the removal gets %d", status)
		}
		cutLink(c, c.Nodes[0], c.Nodes[1])
		defer c.Net.Heal()
		time.Sleep(20 * time.Second)
		chargeFees(t, c, c.Nodes[2], 10)
		if view := clusterAsSeenBy(c, c.Nodes[2]); view.Shards.UnderReplicated != 1 {
			t.Errorf("n3 alone joins the others, and %d shards count as under-replicated", view.Shards.UnderReplicated)
		}
		c.Nodes[0].Kill()
		c.Nodes[0].Start()
		time.Sleep(15 * time.Second)
		wantProbe(t, c.Nodes[0], "/readyz?caught_up=true", http.StatusServiceUnavailable)
	})
}
