//go:build openbugs

package memcluster_test

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/test/memcluster"
)

// A vouch for a member says nothing of those that go on to remove it.
func TestBugOldVouchLetsARemovedNodeRecover(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		oldDisksCall(c, c.Nodes[2], "/v1/cluster/vouch", "{}")
		cutOffAndRemove(t, c, true)
		refusesToRecover(t, c, c.Nodes[2], "cannot tell whether that works on elsewhere")
	})
}

// A vouch for a member says nothing of a recovery that goes on to give it up.
func TestBugVouchOutlastsAForcedRemoval(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(2, `"shards": 1`)
		kept, removed := c.Nodes[0], c.Nodes[1]
		twinsPay(t, c, kept, 1, "before")
		oldDisksCall(c, removed, "/v1/cluster/vouch", "{}")
		cut := func() {
			c.Net.Cut([]string{kept.IP}, []string{removed.IP})
			time.Sleep(2 * time.Minute)
		}
		cut()
		recoversTo(t, c, kept, 1, 0)
		c.Net.Heal()
		time.Sleep(time.Minute)
		oldDisksSays(t, removed, "was removed")
		cut()
		refusesToRecover(t, c, removed, "cannot tell whether that works on elsewhere")
	})
}
