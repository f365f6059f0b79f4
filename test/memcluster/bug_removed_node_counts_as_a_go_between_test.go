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

// The link is cut first, so n4 may be the go-between. It cannot be removed until the link is mended.
func TestNodeIsNotRemovedWhileItMayBeAGoBetween(t *testing.T) {
	memcluster.Run(t, freightTypes, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(4, `"shards": 4`)
		order := func(action string, want int) {
			t.Helper()
			if status := oldDisksCall(c, c.Nodes[2], "/v1/cluster/nodes", `{"name": "n4", "action": "`+action+`"}`); status != want {
				t.Fatalf("to %s n4 gets %d, want %d", action, status, want)
			}
		}
		wantShort := func(want int) {
			t.Helper()
			chargeFees(t, c, c.Nodes[2], 10)
			if short := clusterAsSeenBy(c, c.Nodes[2]).Shards.UnderReplicated; short != want {
				t.Errorf("%d shards count as under-replicated, want %d", short, want)
			}
		}
		cutLink(c, c.Nodes[0], c.Nodes[1])
		defer c.Net.Heal()
		order("drain", http.StatusOK)
		time.Sleep(20 * time.Second)
		if view := clusterAsSeenBy(c, c.Nodes[2]); view.Shards.Moving > 0 || view.Nodes[3].Replicas > 0 || view.Nodes[3].Directory {
			t.Fatalf("the drain has not ended, which alone would refuse the removal: %+v", view)
		}
		order("remove", http.StatusConflict)
		time.Sleep(20 * time.Second)
		wantShort(1)

		c.Net.Heal()
		time.Sleep(15 * time.Second)
		wantShort(0)
		order("remove", http.StatusOK)
		time.Sleep(5 * time.Second)
		wantShort(0)
	})
}
