package directory

import (
	"slices"
	"testing"
	"time"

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

func TestBugDiskIsDeletedAcrossAnOldVouch(t *testing.T) {
	withFounded(t, 3, func(c *testCluster) {
		n := c.nodes[0]
		n.setAsideOnASmallDisk(disk.ErrCorrupt, true)
		n.DeletingVersion = c.nodes[1].Table().ClusterVersion + 1
		if time.Sleep(time.Minute); len(n.superseded()) != 1 {
			t.Error("it has deleted a disk from a version whose vouches cannot all be seen")
		}
	})
}
