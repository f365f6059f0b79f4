package memcluster_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/test/memcluster"
)

// cutOffAndRemove leaves the third node behind a cut, removed, and one payment behind. If it is to know that, the cut heals for a while.
func cutOffAndRemove(t *testing.T, c *memcluster.Cluster, knows bool) {
	twinsPay(t, c, c.Nodes[0], 1, "before")
	cut := func() {
		c.Net.Cut(twinsIPs(c.Nodes[:2]), twinsIPs(c.Nodes[2:]))
		time.Sleep(2 * time.Minute)
	}
	cut()
	if status := oldDisksCall(c, c.Nodes[0], "/v1/cluster/nodes", `{"name": "n3", "action": "remove"}`); status != http.StatusOK {
		t.Fatalf("the story failed: the removal is answered with %d", status)
	}
	twinsPay(t, c, c.Nodes[0], 1, "after")
	time.Sleep(20 * time.Second)
	if knows {
		c.Net.Heal()
		time.Sleep(time.Minute)
		oldDisksSays(t, c.Nodes[2], "was removed")
		cut()
	}
}

// Each side has removed the other, so neither needs the other's beats. Those that the recovery gave up must stop all the same.
func TestBugRemovedNodeRecoversASecondCluster(t *testing.T) {
	for name, knows := range map[string]bool{"it knows": true, "it does not know": false} {
		t.Run(name, func(t *testing.T) {
			memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
				c.Found(3, `"shards": 1`)
				rest, removed := c.Nodes[:2], c.Nodes[2]
				cutOffAndRemove(t, c, knows)
				oldDisksCall(c, removed, "/v1/cluster/vouch", "{}")
				removedRecoversTo(t, c, removed, 1, 0)
				c.Net.Heal()
				time.Sleep(2 * time.Minute)
				for _, n := range rest {
					oldDisksSays(t, n, "was removed")
				}

				// They have kept all that they had, and now it is the other that must stop.
				removed.Kill()
				time.Sleep(30 * time.Second)
				oldDisksCall(c, rest[0], "/v1/cluster/vouch", "{}")
				removedRecoversTo(t, c, rest[0], 2, 0)
				removed.Start()
				time.Sleep(2 * time.Minute)
				oldDisksSays(t, removed, "was removed")
				oldDisksSays(t, rest[0], "")
			})
		})
	}
}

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
