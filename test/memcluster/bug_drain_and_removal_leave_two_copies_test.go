package memcluster_test

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// One node of four drains, and another dies and is removed. Only two are left to take replicas.
func TestBugDrainAndRemovalLeaveTwoCopies(t *testing.T) {
	for name, draining := range map[string]time.Duration{"just begun": 0, "under way": 300 * time.Millisecond, "finished": 20 * time.Second} {
		t.Run(name, func(t *testing.T) {
			memcluster.Run(t, nil, func(t *testing.T, c *memcluster.Cluster) {
				c.Found(4, `"shards": 16`)
				first := c.Nodes[0]
				orderNode(c, first, api.Drain, "n4")
				time.Sleep(draining)
				c.Nodes[2].Kill()
				time.Sleep(20 * time.Second)
				kept := clusterAsSeenBy(c, first).Nodes[3].Replicas
				orderNode(c, first, api.Remove, "n3")
				time.Sleep(30 * time.Second)
				view := clusterAsSeenBy(c, first)
				if len(view.Nodes) != 3 {
					t.Fatalf("the story failed: there are %d nodes", len(view.Nodes))
				}
				if now := view.Nodes[2].Replicas; now < kept || view.Shards.UnderReplicated < view.Shards.Total-now || view.Shards.Moving > 0 {
					t.Errorf("the draining node keeps %d replicas of its %d, and the counts are %+v", now, kept, view.Shards)
				}

				orderNode(c, first, api.Resume, "n4")
				time.Sleep(30 * time.Second)
				if view := clusterAsSeenBy(c, first); view.Nodes[2].Replicas != view.Shards.Total || view.Shards.UnderReplicated > 0 {
					t.Errorf("once it is resumed it keeps %d replicas, and the counts are %+v", view.Nodes[2].Replicas, view.Shards)
				}
			})
		})
	}
}
