package memcluster_test

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// A copy that was recovered by force has a table of a later lineage, in which the originals are given up.
func TestBugRecoveredCopyRemovesAnOriginal(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		original, moved := c.Nodes[0], c.Nodes[2]
		twinsPay(t, c, original, 1, "before")
		copies := copyDisks(c)
		originals := bootAndPay(t, c, copyDisks(c), 1, 10)
		bootAndPay(t, c, copies, 2, 10)
		original.PowerOff()
		c.Nodes[1].PowerOff()
		time.Sleep(30 * time.Second)
		recoversTo(t, c, moved, 1, 10)

		c.Net.Cut([]string{moved.IP}, []string{original.IP})
		original.FS = originals[0]
		original.Start()
		time.Sleep(20 * time.Second)
		oldDisksCall(c, original, "/v1/cluster/vouch", "{}")
		time.Sleep(10 * time.Second)
		c.Net.Heal()
		time.Sleep(time.Minute)
		moved.Kill()
		time.Sleep(30 * time.Second)
		if _, err := staleSurvivorRecover(c, original); err != nil {
			if _, err := recoverSound(c, original); err != nil { // as the refusal asks
				t.Fatalf("the original cannot be recovered, although the copy is stopped: %v", err)
			}
		}
		time.Sleep(time.Minute)
		readsOriginal(t, c, original)
	})
}
