//go:build openbugs

package replication_test

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/test/rig"
)

// One cell is overwritten, so the data does not grow. What is kept for the dead replica should fit the limit for that.
func TestBugLineageGrowsWhileAReplicaIsDown(t *testing.T) {
	const entries = 12_000
	inWorld(t, withShortLogs(3), func(t *testing.T, w *world) {
		leader := w.Nodes[0]
		lead := w.Prefer(leader, rig.Shard)
		w.Nodes[2].Crash()
		for range entries {
			w.set(lead, 1, []byte("v"))
		}
		time.Sleep(3 * time.Second)
		if _, kept := replication.LineageSize(leader.Disk.DB, rig.Shard); kept > leader.Store.LogBytes {
			t.Errorf("after %d entries the lineage takes %d bytes, and the logs may take %d", entries, kept, leader.Store.LogBytes)
		}
	})
}
