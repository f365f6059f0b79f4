//go:build openbugs

package directory

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// The survivor of an abandoned recovery cannot read its table, and comes back when nobody can admit it again.
func TestBugUnreadableTableBeforeAnAdmission(t *testing.T) {
	withFounded(t, 3, func(c *testCluster) {
		rival, side := c.nodes[0], c.nodes[1:3]
		for _, n := range side {
			n.kill()
		}
		time.Sleep(15 * time.Second)
		c.salvage(rival)
		fourth := c.add("n4") // a cluster of one does not set its disk aside
		time.Sleep(30 * time.Second)
		fourth.kill()
		time.Sleep(15 * time.Second)
		b := rival.Disk.DB.NewBatch()
		defer b.Close()
		b.Set(copied.key('c', 0), []byte{0xff})
		c.must(rival.Disk.Sync(b))
		rival.Disk.Fail(disk.ErrCorrupt)
		rival.kill()

		for _, n := range side {
			n.start()
		}
		time.Sleep(30 * time.Second)
		side[1].kill()
		time.Sleep(15 * time.Second)
		rival.start()
		time.Sleep(15 * time.Second)
		plan, _ := side[0].Recover(c.Context(), api.Recover{})
		for _, s := range plan.Shards {
			if s.SetAside != nil {
				c.Errorf("shard %d would restart from the abandoned recovery's disk", s.Shard)
			}
		}
	})
}
