package replication_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/test/rig"
)

// A voter comes back, and its snapshot does not fit. Only if its store says so does its node delete a disk that it has set aside.
func TestBugVotersCopyAsksForNoRoom(t *testing.T) {
	inBothStores(t, rig.Config{Nodes: 3, Replicas: 3, Tune: func(c *replication.Config) { c.LogBytes = 4 << 10 }}, func(t *testing.T, w *world) {
		l, voter := w.Prefer(w.Nodes[0], rig.Shard), w.Nodes[2]
		voter.Crash()
		w.fill(l, 24, 128<<10)
		time.Sleep(2 * time.Second)
		voter.FS.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 800 << 20, AvailBytes: 10 << 20})
		voter.Restart()
		if time.Sleep(5 * time.Second); !voter.Store.LowDisk() {
			t.Error("its store does not say that it lacks room")
		}
		voter.FS.TestingSetDiskUsage(vfs.DiskUsage{})
		if time.Sleep(time.Minute); voter.Store.LowDisk() {
			t.Error("it still does")
		}
		w.converge(voter)
	})
}
