package replication_test

import (
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/test/rig"
)

func TestNodeGetsNoShardBackWhileItCatchesUpOnAnother(t *testing.T) {
	inWorld(t, three, func(t *testing.T, w *world) {
		leads, back := w.divide(2), w.Nodes[2]
		w.Isolate(back)
		time.Sleep(5 * time.Second)
		for range 4 * 160 { // a slow disk takes up to eight pieces for each sync, and this must outlast a hand-back
			w.set(leads[1], 1, make([]byte, 100<<10))
		}
		back.DelaySyncs(400 * time.Millisecond)
		w.Net.Heal()
		w.Favour(back)
		w.Leader(rig.Shard, back)
		if lacks := w.Nodes[0].Store.Replicas()[1].Commit - back.Store.Replicas()[1].Applied; lacks > 1 {
			t.Errorf("it leads the idle shard, and still lacks %d entries of the other", lacks)
		}
		w.Leader(rig.Shard+1, back)
	})
}

func TestReturningNodeCatchesUpOnAFewShardsAtATime(t *testing.T) {
	const shards = 16
	inWorld(t, three, func(t *testing.T, w *world) {
		leads, back := w.divide(shards), w.Nodes[2]
		w.Await("it to have every shard", func() bool { return logged(back) == logged(w.Nodes[0]) })
		w.Isolate(back)
		time.Sleep(5 * time.Second)
		for i, l := range leads {
			for range 8 {
				w.set(l, ident.Slice(i), make([]byte, 300<<10))
			}
		}
		time.Sleep(2 * time.Second) // until none is in memory, from where it would be pushed
		missed := logged(w.Nodes[0]) - logged(back)
		back.DelaySyncs(50 * time.Millisecond)
		w.Net.Heal()
		w.Await("a shard to be whole", func() bool {
			leaders := w.Nodes[0].Store.Replicas()
			return slices.ContainsFunc(back.Store.Replicas(), func(r replication.Status) bool { return r.LastIndex == leaders[r.Shard-rig.Shard].LastIndex })
		})
		if left := logged(w.Nodes[0]) - logged(back); left < missed*5/8 {
			t.Errorf("the first shard was whole only when %d of %d entries were left", left, missed)
		}
	})
}

func TestCatchingUpDoesNotCountAsLateness(t *testing.T) {
	inWorld(t, three, func(t *testing.T, w *world) {
		l, back := w.Prefer(w.Nodes[0], rig.Shard), w.Nodes[2]
		time.Sleep(time.Second)
		w.Isolate(back)
		time.Sleep(5 * time.Second)
		for range 50 {
			w.set(l, 1, make([]byte, 300<<10))
		}
		missed := logged(w.Nodes[0])
		back.DelaySyncs(50 * time.Millisecond)
		w.Net.Heal()
		w.Favour(back)
		w.Await("it to catch up", func() bool { return logged(back) >= missed })
		caughtUp := time.Now()
		if w.Leader(rig.Shard, back); time.Since(caughtUp) > 3*time.Second {
			t.Errorf("it had its shard back %v after it had caught up", time.Since(caughtUp))
		}
	})
}

func TestBusyShardsGoBackAFewAtATime(t *testing.T) {
	const shards = 6
	inWorld(t, three, func(t *testing.T, w *world) {
		leads, transferee := w.divide(shards), w.Nodes[2]
		work := func(d time.Duration) {
			for began := time.Now(); time.Since(began) < d; time.Sleep(50 * time.Millisecond) {
				for i, l := range leads {
					l.Propose(cellKey(ident.Slice(i)), func(any, error) {})
				}
			}
		}
		work(time.Second)
		w.Favour(transferee)
		for range 2 * (shards + 3) {
			before := transferee.Store.Leading()
			if work(250 * time.Millisecond); transferee.Store.Leading() > before+1 {
				t.Fatalf("it had %d shards, and then %d at once", before, transferee.Store.Leading())
			}
		}
		if got := transferee.Store.Leading(); got != shards {
			t.Errorf("only %d shards have gone back", got)
		}
	})
}

// So it is in the middle of a repair, whose newcomer has a slow disk: the election would need that one's vote.
func TestShardIsNotHandedBackWhileItsQuorumIsLate(t *testing.T) {
	inWorld(t, rig.Config{Nodes: 4, Replicas: 4}, func(t *testing.T, w *world) {
		l, preferred, slow := w.Prefer(w.Nodes[0], rig.Shard), w.Nodes[1], w.Nodes[2]
		defer w.keepProposing()()
		w.Nodes[3].Crash()
		slow.DelaySyncs(1200 * time.Millisecond)
		time.Sleep(5 * time.Second)
		w.Favour(preferred)
		time.Sleep(20 * time.Second)
		if slow.DelaySyncs(0); l.Over() {
			t.Error("a sound leader gave the shard up")
		}
		w.Leader(rig.Shard, preferred)
	})
}
