package memcluster_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// Two recoveries give the shard the same epoch. The side that goes on has the longer log, and lacks the other's turn.
func TestBugRivalsSetAsideDiskIsSuperseded(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(2, `"shards": 1`)
		rival, survivor := c.Nodes[0], c.Nodes[1]
		c.Net.Cut([]string{rival.IP}, []string{survivor.IP})
		time.Sleep(15 * time.Second)
		recoverSide(t, c, rival)
		recoverSide(t, c, survivor)
		twinsPay(t, c, rival, 1, "only on the rival")
		survivor.Kill()
		growAndDie(c, 1, rival) // a cluster of one does not set its disk aside
		c.Net.Heal()
		survivor.Start()
		time.Sleep(10 * time.Second)
		for i := range 20 {
			twinsPay(t, c, survivor, 1, fmt.Sprint("after ", i))
		}

		rival.Config.Join = []string{survivor.Config.Listen}
		startCorrupt(c, rival)
		time.Sleep(time.Minute)
		oldDisksSays(t, rival, "")
		if stores, err := disk.ListCondemned(rival.FS, memcluster.Data); len(stores) != 1 || stores[0].Superseded {
			t.Errorf("the disks that are set aside are %+v (%v)", stores, err)
		}
	})
}
