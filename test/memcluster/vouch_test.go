package memcluster_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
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

// Two nodes are put back from copies of different ages. The older is wrongly vouched for, and restarts before the other is trusted.
func TestBugVouchedDiskIsConvictedByItsOnlyPeer(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(2, `"shards": 1`)
		older, newer := c.Nodes[0], c.Nodes[1]
		convicted := countConvictions(older)
		twinsPay(t, c, older, 1, "before")
		copies := copyDisks(c)
		twinsPay(t, c, older, 2, "between")
		time.Sleep(10 * time.Second)
		copies[1] = newer.CopyDisk()
		twinsPay(t, c, older, 2, "given-up")
		for i, n := range c.Nodes {
			n.Kill()
			n.FS = copies[i]
		}
		older.PowerOff() // or its page would refuse the vouch
		time.Sleep(time.Second)

		vouch := func(n *memcluster.Node) {
			time.Sleep(10 * time.Second)
			oldDisksCall(c, n, "/v1/cluster/vouch", "{}")
			time.Sleep(10 * time.Second)
		}
		older.Start()
		vouch(older)
		newer.Start()
		time.Sleep(10 * time.Second)
		older.Kill()
		older.Start()
		time.Sleep(10 * time.Second)
		newer.PowerOff() // its page has kept it waiting
		newer.Start()
		time.Sleep(10 * time.Second)
		if convicted.Load() != 0 {
			t.Fatal("the disk is set aside, on the word of the peer that had cleared it")
		}
		oldDisksSays(t, older, "n2 saw syncs that its disk never made")
		oldDisksSays(t, older, "keelhaul vouch")
		vouch(older)
		twinsPay(t, c, older, 1, "after")
		if paid, ok := twinsPaid(c, newer, 1); !ok || paid != 2 {
			t.Errorf("2 cents were acknowledged, and a read shows %d (answered: %v)", paid, ok)
		}
	})
}
