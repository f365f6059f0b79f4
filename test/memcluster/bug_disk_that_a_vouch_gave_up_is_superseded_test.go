package memcluster_test

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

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

// The fourth node's admission was given up too. So it saves the new table, and is set aside before any leader contradicts it.
func TestBugDiskWhoseAdmissionAVouchGaveUpIsSuperseded(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 2`)
		older := c.Nodes[:3]
		payEachShipment(t, c, older[0], "before")
		copies := copyDisks(c)
		newer := c.Add()
		newer.Start()
		time.Sleep(time.Minute)
		payEachShipment(t, c, older[0], "given-up")
		time.Sleep(time.Second)

		rebootOnCopies(c, older, copies)
		for _, n := range older {
			oldDisksCall(c, n, "/v1/cluster/vouch", "{}")
		}
		payEachShipment(t, c, older[0], "since")
		newer.Start()
		time.Sleep(2 * time.Minute)
		wantWhole(t, c, older[0], 4)
		if stores, err := disk.ListCondemned(newer.FS, memcluster.Data); len(stores) != 1 || stores[0].Superseded {
			t.Errorf("the disks that were set aside are %+v: %v", stores, err)
		}
	})
}
