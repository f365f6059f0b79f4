//go:build openbugs

package memcluster_test

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/test/memcluster"
)

// Both sides of a cut are recovered. The larger has the directory's majority, so its plan restarts only the shard.
func TestBugMajoritySideRecoveryIsNoRival(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(5, `"shards": 1`)
		large, small := []*memcluster.Node{c.Nodes[0], c.Nodes[3], c.Nodes[4]}, c.Nodes[1:3]
		twinsPay(t, c, large[0], 1, "before")
		time.Sleep(time.Second)
		c.Net.Cut(twinsIPs(large), twinsIPs(small))
		time.Sleep(15 * time.Second)
		recoverSide(t, c, large[0])
		recoverSide(t, c, small[0])
		twinsPay(t, c, large[0], 1, "after")

		c.Net.Heal()
		time.Sleep(time.Minute)
		if paid, ok := twinsPaid(c, small[0], 1); ok {
			t.Errorf("the smaller side serves after the heal, and reads %d of 2 cents", paid)
		}
	})
}
