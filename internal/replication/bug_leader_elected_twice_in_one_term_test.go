package replication_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/test/rig"
)

// A replica stands only for terms beyond the one on its disk. So a term is won once if, and only if,
// a leader that is killed at the moment of winning comes back in the term that it won.
func TestBugLeaderElectedTwiceInOneTerm(t *testing.T) {
	elections := map[string]func(w *world, shard ident.Shard) (candidate *rig.Node){
		"campaign": func(w *world, _ ident.Shard) *rig.Node {
			w.restartAll()
			return w.Nodes[0]
		},
		"hand-over": func(w *world, shard ident.Shard) *rig.Node {
			w.Nodes[0].Store.HandOver(shard, w.Nodes[1].ID)
			return w.Nodes[1]
		},
	}
	for group, shard := range map[string]ident.Shard{"shard": rig.Shard, "directory": ident.Directory} {
		for election, begin := range elections {
			for _, replicas := range []int{3, 5} {
				t.Run(fmt.Sprintf("%s in a %s of %d", election, group, replicas), func(t *testing.T) {
					inWorld(t, rig.Config{Nodes: replicas, Replicas: replicas, Directory: cells{}}, func(t *testing.T, w *world) {
						w.Prefer(w.Nodes[0], shard)
						time.Sleep(time.Second)
						candidate := begin(w, shard)
						candidate.DelaySyncs(150 * time.Millisecond) // the others elect it well within that
						w.Await("the candidate to win", func() bool { return statusOf(candidate, shard).Leader == candidate.ID })
						won := statusOf(candidate, shard).Term
						candidate.Crash()
						candidate.Restart()
						if term := statusOf(candidate, shard).Term; term < won {
							t.Errorf("it won term %d and came back in term %d, so it can win the same term again", won, term)
						}
					})
				})
			}
		}
	}
}

// An election now takes two syncs in a row. The candidate's own must not use up the voters' time.
func TestElectionEndsThoughEverySyncIsSlow(t *testing.T) {
	for _, sync := range []time.Duration{300 * time.Millisecond, 800 * time.Millisecond, 1800 * time.Millisecond} {
		for _, replicas := range []int{3, 5} {
			t.Run(fmt.Sprintf("%d replicas, %v", replicas, sync), func(t *testing.T) {
				inWorld(t, rig.Config{Nodes: replicas, Replicas: replicas}, func(t *testing.T, w *world) {
					w.Prefer(w.Nodes[0], rig.Shard)
					time.Sleep(time.Second)
					before := statusOf(w.Nodes[0], rig.Shard).Term
					for _, n := range w.Nodes[1:] {
						n.DelaySyncs(sync)
					}
					w.Nodes[0].Crash()
					began := time.Now()
					leader, _ := w.Leader(rig.Shard)
					t.Logf("the failover took %v", time.Since(began))
					if term := statusOf(leader, rig.Shard).Term; term != before+1 {
						t.Errorf("it took %d elections", term-before)
					}
				})
			})
		}
	}
}

func (w *world) restartAll() {
	for _, n := range w.Nodes {
		n.Crash()
	}
	for _, n := range w.Nodes {
		n.Restart()
	}
}

func statusOf(n *rig.Node, shard ident.Shard) replication.Status {
	all := n.Store.Replicas()
	return all[slices.IndexFunc(all, func(s replication.Status) bool { return s.Shard == shard })]
}
