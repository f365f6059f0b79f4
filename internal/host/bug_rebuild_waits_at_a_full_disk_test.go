package host_test

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// A node dies for good. Of the two that could take each of its replicas, one has no room and the other has.
func TestBugRebuildWaitsAtAFullDisk(t *testing.T) {
	memcluster.Run(t, []actor.Definition{actor.Define("crate", actor.On[stow]("stow"))}, func(t *testing.T, c *memcluster.Cluster) {
		for range 5 {
			c.Add().Config.RepairAfter = 10 * time.Second
		}
		full := limitDisk(c.Nodes[3], 100<<30)
		c.Found(5, `"shards": 40`)
		time.Sleep(20 * time.Second)
		leave(64<<20, full)
		c.Nodes[4].Kill()
		time.Sleep(10 * time.Minute)
		if left := replicasOf(c, c.Nodes[4]); left > 0 {
			t.Errorf("%d shards lack a replica after 10 minutes, though three nodes have room", left)
		}
	})
}
