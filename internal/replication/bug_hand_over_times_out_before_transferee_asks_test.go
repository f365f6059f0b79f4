package replication_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/test/rig"
)

// The transferee must catch up, and then sync its term. Together that outlasts Raft's time for a hand-over.
func TestBugHandOverTimesOutBeforeTransfereeAsks(t *testing.T) {
	for _, replicas := range []int{3, 5} {
		for _, sync := range []time.Duration{900 * time.Millisecond, 1300 * time.Millisecond} {
			t.Run(fmt.Sprintf("%d replicas, %v", replicas, sync), func(t *testing.T) {
				inWorld(t, rig.Config{Nodes: replicas, Replicas: replicas}, func(t *testing.T, w *world) {
					old, transferee := w.Nodes[0], w.Nodes[1]
					l := w.Prefer(old, rig.Shard)
					time.Sleep(time.Second)
					term := statusOf(old, rig.Shard).Term
					w.each(func(n *rig.Node) { n.DelaySyncs(sync) })
					l.Propose(append(cellKey(1), "last"...), func(any, error) {})
					old.Store.HandOver(rig.Shard, transferee.ID)

					if next, _ := w.Leader(rig.Shard); next != transferee || statusOf(next, rig.Shard).Term != term+1 {
						t.Errorf("%s goes on in term %d, though %s was told to take over in term %d", next.IP, statusOf(next, rig.Shard).Term, transferee.IP, term)
					}
				})
			})
		}
	}
}

func TestHandOverEndsThoughItsTransfereeNeverAsks(t *testing.T) {
	for name, c := range map[string]struct {
		fail   func(w *world, transferee *rig.Node)
		within time.Duration
	}{
		"killed":  {func(_ *world, transferee *rig.Node) { transferee.Crash() }, 2 * time.Second},
		"cut off": {(*world).Isolate, 4500 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, three, func(t *testing.T, w *world) {
				old, transferee := w.Nodes[0], w.Nodes[1]
				w.Prefer(old, rig.Shard)
				time.Sleep(time.Second)
				c.fail(w, transferee)
				began := time.Now()
				old.Store.HandOver(rig.Shard, transferee.ID)
				if w.Leader(rig.Shard, old); time.Since(began) > c.within {
					t.Errorf("the shard stood still for %v", time.Since(began))
				}
			})
		})
	}
}
