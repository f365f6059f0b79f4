package replication_test

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/test/rig"
)

// Followers that take long over large entries, but get them, are no sign of lost packets.
func TestLargeEntriesOnSlowDisksMoveNoShard(t *testing.T) {
	inWorld(t, three, func(t *testing.T, w *world) {
		lead := w.Prefer(w.Nodes[0], rig.Shard)
		for _, n := range w.Nodes[1:] {
			n.DelaySyncs(1800 * time.Millisecond)
			defer n.DelaySyncs(0)
		}
		for range 3 {
			w.set(lead, 1, make([]byte, 1100<<10))
		}
		if lead.Over() {
			t.Error("the leader gave the shard up")
		}
	})
}
