//go:build openbugs

package directory

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

func TestBugOldCopyLeavesNoRoomToRebuild(t *testing.T) {
	withFounded(t, 3, func(c *testCluster) {
		c.nodes[0].setAsideOnASmallDisk(disk.ErrStale, false)
		if time.Sleep(2 * time.Minute); c.nodes[1].Status().Shards.UnderReplicated > 0 {
			t.Error("the old copy keeps its node from being rebuilt")
		}
	})
}
