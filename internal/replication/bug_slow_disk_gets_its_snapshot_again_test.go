package replication_test

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/test/rig"
)

// The newcomer keeps pace, but trails by more than the log's limit, and by more than it did just after its snapshot.
func TestBugSlowDiskGetsItsSnapshotAgain(t *testing.T) {
	inWorld(t, rig.Config{Nodes: 3, Replicas: 2, Tune: func(c *replication.Config) { c.LogBytes = 4 << 10 }}, func(t *testing.T, w *world) {
		slow := w.Nodes[2]
		w.fill(w.Prefer(w.Nodes[0], rig.Shard), 10, 1<<10)
		slow.DelaySyncs(6 * time.Second)
		defer slow.DelaySyncs(0)
		for began := time.Now(); time.Since(began) < 2*time.Minute; time.Sleep(200 * time.Millisecond) {
			_, l := w.Leader(rig.Shard)
			if l.Reshape(rig.IDs(w.Nodes...)) {
				break
			}
			_, _ = l.Commit(t.Context(), append(cellKey(1), make([]byte, 200)...)) // the lead may end
		}
		if installed := slow.Metric("keelhaul_replication_snapshots_installed_total"); installed > 1 {
			t.Errorf("the newcomer has installed %.0f snapshots", installed)
		}
	})
}

// The newcomer takes longer to install a snapshot than its sender waits for a silent receiver.
func TestSenderWaitsForASlowInstall(t *testing.T) {
	inWorld(t, rig.Config{Nodes: 3, Replicas: 2, Tune: func(c *replication.Config) { c.LogBytes = 4 << 10 }}, func(t *testing.T, w *world) {
		slow := w.Nodes[2]
		w.fill(w.Prefer(w.Nodes[0], rig.Shard), 10, 1<<10)
		slow.DelaySyncs(25 * time.Second)
		for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(200 * time.Millisecond) {
			if time.Since(began) > time.Second {
				slow.DelaySyncs(0) // for all but the sync that is under way
			}
			_, l := w.Leader(rig.Shard)
			if l.Reshape(rig.IDs(w.Nodes...)) {
				break
			}
			_, _ = l.Commit(t.Context(), append(cellKey(1), make([]byte, 200)...)) // the lead may end
		}
		if installed := slow.Metric("keelhaul_replication_snapshots_installed_total"); installed != 1 {
			t.Errorf("the newcomer has installed %.0f snapshots", installed)
		}
	})
}

// The newcomer writes a table in the middle of the snapshot, and reads nothing for longer than a frame may take.
func TestBugLargeShardIsNeverRebuiltOnASlowDisk(t *testing.T) {
	inBothStores(t, rig.Config{Nodes: 3, Replicas: 2}, func(t *testing.T, w *world) {
		slow := w.Nodes[2]
		w.fill(w.Prefer(w.Nodes[0], rig.Shard), 48, 128<<10)
		slow.DelayStaging(12 * time.Second)
		for began := time.Now(); slow.Metric("keelhaul_replication_snapshots_installed_total") == 0; time.Sleep(time.Second) {
			if time.Since(began) > 3*time.Minute {
				t.Fatal("the newcomer has installed no snapshot")
			}
			_, l := w.Leader(rig.Shard)
			l.Reshape(rig.IDs(w.Nodes...))
		}
	})
}
