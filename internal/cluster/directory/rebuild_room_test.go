package directory

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/internal/cluster/placement"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

const firstSetAside = "data/set-aside/1"

// tight is a node's file system, which is full while the node is small and keeps a store that it has set aside.
type tight struct {
	vfs.FS
	node *testNode
}

func (f tight) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if f.node.small.Load() {
		if _, err := f.Stat(firstSetAside); err == nil {
			return vfs.DiskUsage{AvailBytes: 40 << 20, TotalBytes: 800 << 20, UsedBytes: 760 << 20}, nil
		}
	}
	return f.FS.GetDiskUsage(path)
}

// setAsideOnASmallDisk has a node condemn its store for a reason, and start again.
func (n *testNode) setAsideOnASmallDisk(reason error, damaged bool) {
	time.Sleep(time.Second)
	n.Disk.Fail(reason)
	n.kill()
	n.small.Store(true)
	n.start()
	if damaged {
		n.ruinLog(firstSetAside)
	}
}

func TestBugSetAsideDiskLeavesNoRoomToRebuild(t *testing.T) {
	withFounded(t, 3, func(c *testCluster) {
		c.nodes[0].setAsideOnASmallDisk(disk.ErrCorrupt, true)
		c.awaitWhole(2 * time.Minute)
	})
}

func TestDiskThatMayBeNeededIsNotDeletedForItsRoom(t *testing.T) {
	for name, story := range map[string]func(n, other *testNode){
		"its files are sound":   func(n, _ *testNode) { n.setAsideOnASmallDisk(disk.ErrCorrupt, false) },
		"it may be an original": func(n, _ *testNode) { n.setAsideOnASmallDisk(disk.ErrStale, true) },
		"one other disk is left": func(n, other *testNode) {
			n.setAsideOnASmallDisk(disk.ErrCorrupt, true)
			for !n.store.LowDisk() {
				time.Sleep(10 * time.Millisecond)
			}
			other.kill()
		},
	} {
		t.Run(name, func(t *testing.T) {
			withFounded(t, 3, func(c *testCluster) {
				story(c.nodes[0], c.nodes[1])
				if time.Sleep(time.Minute); len(c.nodes[0].superseded()) != 1 {
					t.Error("it has deleted the disk")
				}
			})
		})
	}
}

// Every shard works, but only one of its two other voters says what it has.
func TestDiskIsNotDeletedOnTheWordOfOneVoter(t *testing.T) {
	withFounded(t, 3, func(c *testCluster) {
		n, other := c.nodes[0], c.nodes[1].Directory
		busy := func(calls int) {
			other.mu.Lock()
			defer other.mu.Unlock()
			other.calls += calls
		}
		n.setAsideOnASmallDisk(disk.ErrCorrupt, true)
		for !n.store.LowDisk() {
			time.Sleep(10 * time.Millisecond)
		}
		busy(maxCalls)
		if time.Sleep(time.Minute); len(n.superseded()) != 1 {
			t.Fatal("it has deleted the disk")
		}
		busy(-maxCalls)
		c.awaitWhole(2 * time.Minute)
	})
}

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
