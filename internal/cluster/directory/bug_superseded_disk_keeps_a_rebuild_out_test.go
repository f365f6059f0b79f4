package directory

import (
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/cluster/placement"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// The cluster becomes whole beside the damaged disk, and only the loss of another node brings a need for its room.
func TestBugSupersededDiskKeepsARebuildOut(t *testing.T) {
	withFounded(t, 4, func(c *testCluster) {
		n := c.nodes[0]
		n.setAsideOnASmallDisk(disk.ErrCorrupt, true)
		n.small.Store(false)
		c.awaitWhole(2 * time.Minute)
		if time.Sleep(time.Minute); !slices.Equal(n.superseded(), []bool{true}) {
			t.Fatalf("the disks that are set aside are %v", n.superseded())
		}
		n.small.Store(true)
		c.nodes[3].kill()
		if time.Sleep(5 * time.Minute); len(n.superseded()) > 0 {
			t.Error("the disk still keeps the rebuild out")
		}
	})
}

// Before there were ids, nothing on a store shows for sure that no recovery or vouch has come after it.
func TestDiskWithoutAHistoryIsNeverLetGo(t *testing.T) {
	table := &placement.Table{Settings: placement.Settings{History: 7}}
	if !descendsFrom(table, &oldStore{table: table}) || descendsFrom(table, &oldStore{table: new(placement.Table)}) {
		t.Error("a store is let go unless it is of the table's history")
	}
}
