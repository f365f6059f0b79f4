package replication_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/test/rig"
)

// The first in line must wait for a sync before it may ask for votes. The second must not stand meanwhile.
func TestBugFiveSlowDisksOutlastAFailover(t *testing.T) {
	const sync = 1700 * time.Millisecond
	for name, syncs := range map[string][4]time.Duration{
		"the first in line is slow":   {sync, 0, 0, 0},
		"the first is slowest":        {sync, sync / 2, sync / 2, sync / 2},
		"the third vote is slow":      {0, 0, sync, sync},
		"the first two votes are too": {sync / 2, 0, sync, sync},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, rig.Config{Nodes: 5, Replicas: 5}, func(t *testing.T, w *world) {
				w.Prefer(w.Nodes[0], rig.Shard)
				time.Sleep(time.Second)
				before := statusOf(w.Nodes[0], rig.Shard).Term
				for i, n := range w.Nodes[1:] {
					n.DelaySyncs(syncs[i])
				}
				w.Nodes[0].Crash()
				leader, _ := w.Leader(rig.Shard)
				if elections := statusOf(leader, rig.Shard).Term - before; elections != 1 || leader != w.Nodes[1] {
					t.Errorf("it took %d elections; the first in line has won: %v", elections, leader == w.Nodes[1])
				}
			})
		})
	}
}

// Nobody waits for a candidate that has died, or been cut off, in the middle of its sync.
func TestCandidateThatFallsSilentIsNotWaitedFor(t *testing.T) {
	inWorld(t, rig.Config{Nodes: 5, Replicas: 5}, func(t *testing.T, w *world) {
		w.Prefer(w.Nodes[0], rig.Shard)
		time.Sleep(time.Second)
		before := statusOf(w.Nodes[0], rig.Shard).Term
		w.Nodes[1].DelaySyncs(1700 * time.Millisecond)
		w.Nodes[0].Crash()
		w.Await("a candidate", func() bool { return statusOf(w.Nodes[1], rig.Shard).Term > before })
		w.Isolate(w.Nodes[1])
		began := time.Now()
		w.Leader(rig.Shard, w.Nodes[2:]...)
		if took := time.Since(began); took > time.Second {
			t.Errorf("the others took %v to elect one of themselves", took)
		}
	})
}

// A leader that is not the preferred one commits a fence and the turns that have waited, and only then hands over.
func TestNewLeaderServesBeforeItHandsOver(t *testing.T) {
	for _, replicas := range []int{3, 5} {
		t.Run(fmt.Sprint(replicas), func(t *testing.T) {
			inWorld(t, rig.Config{Nodes: replicas, Replicas: replicas}, func(t *testing.T, w *world) {
				w.Prefer(w.Nodes[0], rig.Shard)
				time.Sleep(time.Second)
				for _, n := range w.Nodes {
					n.DelaySyncs(1700 * time.Millisecond)
				}
				l := w.Prefer(w.Nodes[1], rig.Shard)
				w.Favour(w.Nodes[0])
				w.set(l, 1, []byte("fence"))
				w.set(l, 1, []byte("turn"))
				for range 10 { // more work does not keep the shard there
					if _, err := l.Commit(t.Context(), cellKey(2)); err != nil {
						return
					}
				}
				t.Error("the shard was not handed over")
			})
		})
	}
}
