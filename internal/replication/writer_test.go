package replication_test

import (
	"sync"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/test/rig"
)

const slowSync = 50 * time.Millisecond

func TestLeaderAnswersWithoutWaitingForItsOwnDisk(t *testing.T) {
	inWorld(t, three, func(t *testing.T, w *world) {
		leader := w.Nodes[0]
		l := w.Prefer(leader, rig.Shard)
		leader.DelaySyncs(slowSync)
		began := time.Now()
		w.fill(l, 5, 10)
		if took := time.Since(began); took >= slowSync {
			t.Errorf("five commits took %v", took)
		}

		// It loses what it has just answered, with the rows, and gets both back from the others.
		leader.Crash()
		leader.Restart()
		if rows := w.rows(leader); len(rows) > 0 {
			t.Errorf("%d rows outlived a power cut, though none was synced", len(rows))
		}
		w.converge(w.Nodes...)
	})
}

func TestOnlySyncedCopiesMakeAMajority(t *testing.T) {
	for name, slow := range map[string][2]int{"the leader and a follower": {0, 1}, "both followers": {1, 2}} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, three, func(t *testing.T, w *world) {
				l := w.Prefer(w.Nodes[0], rig.Shard)
				for _, i := range slow {
					w.Nodes[i].DelaySyncs(slowSync)
				}
				// Each waits for a sync of its own, and at most for the one under way.
				// That may be one that saves marks, for which the writer never asked.
				var commits sync.WaitGroup
				for range 100 {
					commits.Go(func() {
						if took := w.timeCommit(l); took < slowSync || took > 2*slowSync+5*time.Millisecond {
							t.Errorf("a commit took %v, with syncs of %v", took, slowSync)
						}
					})
					time.Sleep(37 * time.Millisecond)
				}
				commits.Wait()
			})
		})
	}
}
