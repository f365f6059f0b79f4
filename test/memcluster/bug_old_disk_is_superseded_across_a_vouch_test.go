package memcluster_test

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/journal"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// Before version 8 a vouch that follows another within seconds leaves no mark. The third node's disk,
// which has a bad bit, has the only copy of the turns that it gave up. Nothing may say that it can be deleted.
func TestBugOldDiskIsSupersededAcrossAVouch(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		for range 3 {
			c.Add().Config.ClusterVersion = journal.DeletingVersion - 1
		}
		c.Found(3, `"shards": 2`)
		older, newer := c.Nodes[:2], c.Nodes[2]
		payEachShipment(t, c, older[0], "before")
		first, second := copyDisks(c), copyDisks(c)
		vouch := func() {
			for _, n := range older {
				oldDisksCall(c, n, "/v1/cluster/vouch", "{}")
			}
		}
		rebootOnCopies(c, older, first)
		vouch()
		newer.Start()
		time.Sleep(3 * time.Second)
		payEachShipment(t, c, older[0], "given-up")
		time.Sleep(500 * time.Millisecond)
		twinsPay(t, c, older[0], 0, "the-bad-bit")
		payEachShipment(t, c, older[0], "given-up-too")

		rebootOnCopies(c, older, second)
		vouch()
		lastSyncFlip(t, newer.FS, "the-bad-bit")
		payEachShipment(t, c, older[0], "since")
		newer.Start() // which finds the damage, and exits
		time.Sleep(time.Second)
		newer.Kill()
		newer.Start()
		time.Sleep(2 * time.Minute)
		wantWhole(t, c, older[0], 3)
		if stores, err := disk.ListCondemned(newer.FS, memcluster.Data); len(stores) != 1 || stores[0].Superseded {
			t.Errorf("the disks that were set aside are %+v: %v", stores, err)
		}
	})
}
