package replication_test

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/test/rig"
)

// A learner loses its power as it is promoted, and then another voter goes for good. The shard needs
// the newcomer's vote, which needs an operator's word. Its own descriptor still calls it a learner.
func TestBugPromotedReplicaWaitsInSilence(t *testing.T) {
	inWorld(t, rig.Config{Nodes: 4, Replicas: 3}, func(t *testing.T, w *world) {
		gone, leader, other, newcomer := w.Nodes[0], w.Nodes[1], w.Nodes[2], w.Nodes[3]
		l := w.Prefer(leader, rig.Shard)
		l.Reshape(rig.IDs(w.Nodes...))
		time.Sleep(5 * time.Second)
		newcomer.Crash()
		l.Reshape(rig.IDs(w.Nodes...))
		w.set(l, 1, []byte("after the promotion"))
		gone.Crash()
		newcomer.Reboot()
		w.waitsFor(newcomer, rig.Shard, gone)

		newcomer.Store.Vouch()
		w.Leader(rig.Shard, leader, other, newcomer)
		w.converge(leader, other, newcomer)
	})
}
