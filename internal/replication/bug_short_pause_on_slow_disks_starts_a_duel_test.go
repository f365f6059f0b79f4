package replication_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/test/rig"
)

// returnsDuringBallot has the first node lead, and fall silent until the second is syncing its new term.
func (w *world) returnsDuringBallot() (term uint64) {
	old, candidate := w.Nodes[0], w.Nodes[1]
	l := w.Prefer(old, rig.Shard)
	time.Sleep(time.Second)
	term = statusOf(old, rig.Shard).Term
	candidate.DelaySyncs(1700 * time.Millisecond)
	w.Isolate(old)
	w.Await("a candidate", func() bool { return statusOf(candidate, rig.Shard).Term > term })
	w.Net.Heal()
	l.Propose(append(cellKey(1), "too late"...), func(any, error) {})
	return term
}

// The voters used to go back to the old leader, and refuse the candidate, whose new term then deposed that leader all the same.
func TestBugShortPauseOnSlowDisksStartsADuel(t *testing.T) {
	for _, replicas := range []int{3, 5} {
		t.Run(fmt.Sprint(replicas), func(t *testing.T) {
			inWorld(t, rig.Config{Nodes: replicas, Replicas: replicas}, func(t *testing.T, w *world) {
				before := w.returnsDuringBallot()
				w.Favour(w.Nodes[1])
				w.Await("a new leader", func() bool {
					leader, _ := w.Leader(rig.Shard)
					return statusOf(leader, rig.Shard).Term > before
				})
				leader, _ := w.Leader(rig.Shard)
				if elections := statusOf(leader, rig.Shard).Term - before; elections != 1 || leader != w.Nodes[1] {
					t.Errorf("it took %d elections; the candidate has won: %v", elections, leader == w.Nodes[1])
				}
			})
		})
	}
}

func TestLeaderIsFollowedAgainIfTheCandidateDies(t *testing.T) {
	inWorld(t, three, func(t *testing.T, w *world) {
		w.returnsDuringBallot()
		w.Isolate(w.Nodes[1])
		began := time.Now()
		_, l := w.Leader(rig.Shard, w.Nodes[0], w.Nodes[2])
		w.set(l, 2, []byte("next"))
		if took := time.Since(began); took > 2*time.Second {
			t.Errorf("the next write took %v", took)
		}
	})
}
