package memcluster_test

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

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
