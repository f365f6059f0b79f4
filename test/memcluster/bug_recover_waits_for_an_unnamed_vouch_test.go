package memcluster_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/test/memcluster"
)

// Two of the directory's five voters are lost with a shard, and a third reboots. The plan needs its vote, and must say so.
func TestBugRecoverWaitsForAnUnnamedVouch(t *testing.T) {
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

		_, err := staleSurvivorRecover(c, asked)
		if err == nil || !strings.Contains(err.Error(), "no vote from "+rebooted.Config.Name) || !strings.Contains(err.Error(), "keelhaul vouch") {
			t.Fatalf("recover does not name %s and the way out: %v", rebooted.Config.Name, err)
		}
		oldDisksCall(c, rebooted, "/v1/cluster/vouch", "{}")
		time.Sleep(10 * time.Second)
		if _, err := staleSurvivorRecover(c, asked); err != nil {
			t.Errorf("after the vouch: %v", err)
		}
	})
}
