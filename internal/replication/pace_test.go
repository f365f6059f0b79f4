package replication_test

import (
	"sync"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/test/rig"
)

// batchWait is the most that the pacer may add to a commit.
const batchWait = 4 * time.Millisecond

// trickle commits a command every millisecond for a second.
func (w *world) trickle(l *replication.Lead) (longest time.Duration) {
	var mu sync.Mutex
	var commits sync.WaitGroup
	for range 1000 {
		commits.Go(func() {
			took := w.timeCommit(l)
			mu.Lock()
			defer mu.Unlock()
			longest = max(longest, took)
		})
		time.Sleep(time.Millisecond)
	}
	commits.Wait()
	return longest
}

func (w *world) timeCommit(l *replication.Lead) time.Duration {
	began := time.Now()
	if _, err := l.Commit(w.t.Context(), append(cellKey(1), "x"...)); err != nil {
		w.t.Error(err)
	}
	return time.Since(began)
}

// syncsTake gives every disk a delay, and returns a bound on what a lone commit then takes.
func (w *world) syncsTake(d time.Duration, l *replication.Lead) time.Duration {
	for _, n := range w.Nodes {
		n.DelaySyncs(d)
	}
	time.Sleep(time.Second)
	return w.timeCommit(l) + d + time.Millisecond/2 // a sync may be under way, and the network jitters
}

func TestCommitsThatOverlapShareSyncsAndPackets(t *testing.T) {
	t.Run("three replicas", func(t *testing.T) { commitsShare(t, 3) })
	t.Run("seven replicas", func(t *testing.T) { commitsShare(t, 7) })
}

func commitsShare(t *testing.T, replicas int) {
	inWorld(t, rig.Config{Nodes: replicas, Replicas: replicas}, func(t *testing.T, w *world) {
		l := w.Prefer(w.Nodes[0], rig.Shard)
		prompt := w.syncsTake(2*time.Millisecond, l)
		leader, writes := w.Nodes[0], "keelhaul_transport_writes_total"
		syncs, packets := leader.Disk.Syncs(), leader.Metric(writes)
		longest := w.trickle(l)
		syncs, packets = leader.Disk.Syncs()-syncs, leader.Metric(writes)-packets
		if syncs > 260 || packets > float64(300*(replicas-1)) || longest > prompt+batchWait {
			t.Errorf("1000 commits took the leader %v syncs and %v packets, and up to %v, where one takes %v", syncs, packets, longest, prompt)
		}
	})
}

func TestCommitsOneAfterAnotherAreNotHeld(t *testing.T) {
	inWorld(t, three, func(t *testing.T, w *world) {
		l := w.Prefer(w.Nodes[0], rig.Shard)
		prompt := w.syncsTake(0, l)
		w.trickle(l)
		time.Sleep(batchWait)
		for range 100 {
			if took := w.timeCommit(l); took > prompt {
				t.Fatalf("a lone commit took %v, and %v is enough", took, prompt)
			}
		}
	})
}

func TestFollowersApplyWithinATickOfHearingOfACommit(t *testing.T) {
	inWorld(t, three, func(t *testing.T, w *world) {
		l := w.Prefer(w.Nodes[0], rig.Shard)
		for i := range byte(20) {
			w.set(l, 1, []byte{i})
			w.set(l, 2, []byte{i}) // which tells of the first
			time.Sleep(110 * time.Millisecond)
			for _, n := range w.Nodes {
				if got := w.rows(n)[string(cellKey(1))]; got != string([]byte{i}) {
					t.Fatalf("%s has %q, and not %d", n.IP, got, i)
				}
			}
		}
	})
}
