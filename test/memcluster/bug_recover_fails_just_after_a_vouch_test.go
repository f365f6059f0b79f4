package memcluster_test

import (
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/test/memcluster"
)

// Two of the directory's five voters are lost with a shard, and a third reboots. A script vouches for it, and recovers at once.
func TestBugRecoverFailsJustAfterAVouch(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(7, `"shards": 16`)
		view := clusterSeenBy(t, c.Nodes[0])
		noVoter := func(n *memcluster.Node) bool { return !keepsDirectory(view, n) }
		var lost []*memcluster.Node
		for i := 0; len(lost) < 2; i++ {
			lost = slices.DeleteFunc(staleSurvivorReplicas(c, c.Nodes[0], i), noVoter)
		}
		lost = lost[:2]
		left := slices.DeleteFunc(slices.Clone(c.Nodes), func(n *memcluster.Node) bool { return noVoter(n) || slices.Contains(lost, n) })
		rebooted, asked := left[0], left[1]
		for _, n := range append(lost, rebooted) {
			n.PowerOff()
		}
		rebooted.Start()
		time.Sleep(30 * time.Second)

		oldDisksCall(c, rebooted, "/v1/cluster/vouch", "{}")
		if _, err := staleSurvivorRecover(c, asked); err != nil {
			t.Errorf("after the vouch: %v", err)
		}
	})
}
