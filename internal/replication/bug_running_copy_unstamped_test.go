package replication_test

import (
	"maps"
	"testing"
	"time"

	pb "github.com/keelhaul/keelhaul/internal/replication/replicationpb"
	"github.com/keelhaul/keelhaul/test/rig"
)

// The first case, with no stamp from after the snapshots: they are too recent.
func TestBugRunningCopyOutrunsItsOriginalUnstamped(t *testing.T) {
	unstamp := func(w *pb.Message) { w.StampSyncs, w.StampTime = 0, 0 }
	inWorld(t, censored(rig.Config{Nodes: 3, Replicas: 3}, unstamp), func(t *testing.T, w *world) {
		a, c := w.Nodes[0], w.Nodes[2]
		w.staging(200, func(*rig.Node) {})
		w.each((*rig.Node).Restart)
		time.Sleep(5 * time.Second)
		if a.Disk.Err() == nil && c.Disk.Err() == nil && !maps.Equal(w.rows(a), w.rows(c)) {
			t.Errorf("an original goes on with %q, and the copy with %q", w.rows(a), w.rows(c))
		}
	})
}
