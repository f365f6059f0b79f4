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

// One survivor's disk is slow, and always in the middle of a sync. It may be first in line or second.
func TestBugSlowDiskOutlastsAFailover(t *testing.T) {
	for _, sync := range []time.Duration{700 * time.Millisecond, 1400 * time.Millisecond, 1900 * time.Millisecond} {
		for _, slow := range []int{1, 2} {
			for _, turns := range []int{20, 23, 26} {
				t.Run(fmt.Sprintf("%v on node %d after %d turns", sync, slow, turns), func(t *testing.T) {
					inWorld(t, three, func(t *testing.T, w *world) {
						old := w.Nodes[0]
						l := w.Prefer(old, rig.Shard)
						before := statusOf(old, rig.Shard).Term
						w.Nodes[slow].DelaySyncs(sync)
						for range turns {
							time.Sleep(200 * time.Millisecond)
							w.set(l, 1, []byte("turn"))
						}
						old.Crash()
						began := time.Now()
						leader, _ := w.Leader(rig.Shard)
						if elections, took := statusOf(leader, rig.Shard).Term-before, time.Since(began); elections != 1 || took > 3*sync+time.Second {
							t.Errorf("the failover took %v, and %d elections", took, elections)
						}
					})
				})
			}
		}
	}
}

func TestBugSlowLearnerIsNeverPromoted(t *testing.T) {
	for _, sync := range []time.Duration{1400 * time.Millisecond, 1900 * time.Millisecond} {
		t.Run(sync.String(), func(t *testing.T) {
			inWorld(t, rig.Config{Nodes: 3, Replicas: 2}, func(t *testing.T, w *world) {
				l := w.Prefer(w.Nodes[0], rig.Shard)
				w.Nodes[2].DelaySyncs(sync)
				defer w.Nodes[2].DelaySyncs(0)
				w.Await("the learner's promotion", func() bool {
					time.Sleep(100 * time.Millisecond)
					w.set(l, 1, []byte("turn"))
					return l.Reshape(rig.IDs(w.Nodes...))
				})
			})
		})
	}
}
