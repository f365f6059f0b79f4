package memcluster_test

import (
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// A vouch for an old copy is an operator's mistake, and loses what was written since. These limit the harm.

// Four disks of five are put back with a reboot, so they clear each other, and only their replicas wait
// for the vouch. The fifth then returns with marks of later boots, which must convict none of them.
func TestBugVouchAfterRebootIsConvicted(t *testing.T) {
	for name, restart := range map[string]bool{"at once": false, "after a restart": true} {
		t.Run(name, func(t *testing.T) {
			memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
				c.Found(5, `"shards": 8`)
				older, newer := c.Nodes[:4], c.Nodes[4]
				payEachShipment(t, c, older[0], "before")
				time.Sleep(10 * time.Second)
				copies := copyDisks(c)
				for _, n := range slices.Concat(older, older) {
					n.PowerOff()
					n.Start()
					time.Sleep(10 * time.Second)
				}
				payEachShipment(t, c, older[0], "given-up")

				rebootOnCopies(c, older, copies)
				for _, n := range older {
					oldDisksCall(c, n, "/v1/cluster/vouch", "{}")
				}
				payEachShipment(t, c, older[0], "since")
				if restart {
					for _, n := range older {
						n.Kill()
						n.Start()
						time.Sleep(3 * time.Second)
					}
				}
				newer.Start()
				time.Sleep(time.Minute)
				wantWhole(t, c, older[0], 5)
			})
		})
	}
}

// The third node's disk has the only copy of the turns that a vouch gave up. Nothing may say that it can be deleted.
func TestBugDiskThatAVouchGaveUpIsSuperseded(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 2`)
		older, newer := c.Nodes[:2], c.Nodes[2]
		payEachShipment(t, c, older[0], "before")
		copies := copyDisks(c)
		payEachShipment(t, c, older[0], "given-up")
		time.Sleep(time.Second)
		payEachShipment(t, c, older[0], "given-up-too") // whose syncs also save that the others are committed

		rebootOnCopies(c, older, copies)
		for _, n := range older {
			oldDisksCall(c, n, "/v1/cluster/vouch", "{}")
		}
		payEachShipment(t, c, older[0], "since")
		newer.Start()
		time.Sleep(2 * time.Minute)
		wantWhole(t, c, older[0], 3)
		if stores, err := disk.ListCondemned(newer.FS, memcluster.Data); len(stores) != 1 || stores[0].Superseded {
			t.Errorf("the disks that were set aside are %+v: %v", stores, err)
		}
	})
}
