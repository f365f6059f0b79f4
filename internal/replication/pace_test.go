package replication_test

import (
	"sync"
	"sync/atomic"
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

func TestAPressedNodeGathersItsCommitsInLongRounds(t *testing.T) {
	var pressed atomic.Bool
	tune := func(c *replication.Config) {
		var worked time.Duration
		last := time.Now()
		c.Env.Busy = func() time.Duration {
			if pressed.Load() {
				worked += time.Since(last)
			}
			last = time.Now()
			return worked
		}
	}
	inWorld(t, rig.Config{Nodes: 3, Replicas: 3, Tune: tune}, func(t *testing.T, w *world) {
		l := w.Prefer(w.Nodes[0], rig.Shard)
		w.syncsTake(20*time.Millisecond, l)
		period := func() float64 { // after two seconds of too few writes to make a node busy
			var commits sync.WaitGroup
			defer commits.Wait()
			for range 400 {
				commit := func() { commits.Go(func() { w.timeCommit(l) }) }
				if l.Gathers() {
					due := make(chan struct{})
					l.AtNextRound(func() { close(due) })
					commits.Go(func() {
						<-due
						commit()
					})
				} else {
					commit()
				}
				time.Sleep(5 * time.Millisecond)
			}
			return w.Nodes[0].Metric("keelhaul_replication_round_seconds")
		}
		for _, c := range []struct {
			pressed bool
			want    float64
		}{{false, 0}, {true, 0.016}, {false, 0}} {
			pressed.Store(c.pressed)
			if got := period(); got != c.want {
				t.Errorf("pressed %t: rounds of %v s, want %v", c.pressed, got, c.want)
			}
		}
	})
}
