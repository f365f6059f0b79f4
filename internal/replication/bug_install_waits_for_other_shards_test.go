package replication_test

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/test/rig"
)

// A node installs one snapshot at a time. To stop the old replica it must wait for that one's syncs, and for no others.
func TestBugInstallWaitsForOtherShards(t *testing.T) {
	inBothStores(t, three, func(t *testing.T, w *world) {
		leads, slow := w.divide(2), w.Nodes[2]
		slow.DelaySyncs(time.Second)
		defer slow.DelaySyncs(0)
		w.set(leads[0], 0, []byte("unsynced"))
		time.Sleep(100 * time.Millisecond)
		began := time.Now()
		if w.Must(slow.Store.Reopen(rig.Shard + 1)); time.Since(began) > 0 {
			t.Errorf("an idle replica took %v to stop", time.Since(began))
		}
		if w.Must(slow.Store.Reopen(rig.Shard)); time.Since(began) < 500*time.Millisecond {
			t.Error("a replica was opened again before its entry was synced")
		}
	})
}
