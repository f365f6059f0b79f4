package replication_test

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/replication"
	pb "github.com/keelhaul/keelhaul/internal/replication/replicationpb"
	"github.com/keelhaul/keelhaul/internal/transport"
	"github.com/keelhaul/keelhaul/test/rig"
)

func TestReturningReplicaCatchesUpAtOnce(t *testing.T) {
	for name, story := range map[string]struct {
		away   time.Duration
		missed int
		needed bool
	}{
		"a short absence":    {away: 20 * time.Second, missed: 2048},
		"a long one":         {away: 5 * time.Minute, missed: 2048},
		"from a quiet shard": {away: 5 * time.Minute, missed: 128},
		"from an idle one":   {away: 5 * time.Minute, missed: 16},
		"and it is needed":   {away: 5 * time.Minute, missed: 2048, needed: true},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, three, func(t *testing.T, w *world) {
				laggard := w.Nodes[2]
				l := w.Prefer(w.Nodes[0], rig.Shard)
				time.Sleep(time.Second)
				w.Isolate(laggard)
				time.Sleep(story.away)
				w.fill(l, story.missed, 10)

				w.Net.Heal()
				healed := time.Now()
				if story.needed {
					w.Nodes[1].Crash()
					w.set(l, 1, []byte("the leader never loses its quorum"))
				}
				w.converge(laggard)
				if took := time.Since(healed); took > 1500*time.Millisecond {
					t.Errorf("it caught up after %v", took)
				}
			})
		})
	}
}

// All of a node's shards share one writer, so a wait of that would hold up those that have caught up.
func TestCatchUpMakesNoWriteWaitForTheStore(t *testing.T) {
	for name, config := range map[string]rig.Config{
		"the memtable fills first": {Nodes: 3, Replicas: 3},
		"the log fills first":      {Nodes: 3, Replicas: 3, StoreMemory: 128 << 20, SegmentBytes: 1 << 20},
	} {
		t.Run(name, func(t *testing.T) {
			config.Tune = func(c *replication.Config) { c.LogBytes = 1 << 30 }
			inWorld(t, config, func(t *testing.T, w *world) {
				l, back := w.Prefer(w.Nodes[0], rig.Shard), w.Nodes[2]
				back.Crash()
				w.fill(l, 800, 64<<10)
				back.DelayFlushes(100 * time.Millisecond)
				back.Restart()
				w.Await("it to catch up", func() bool {
					return statusOf(back, rig.Shard).Applied == statusOf(w.Nodes[0], rig.Shard).Applied
				})
				waited := back.Metric("keelhaul_disk_write_wait_seconds_total")
				if fetched := back.Metric("keelhaul_replication_fetched_bytes_total"); waited > 0 || fetched < 40<<20 {
					t.Errorf("its writes waited %.1f s, while it fetched %.0f bytes", waited, fetched)
				}
			})
		})
	}
}

// The flushes of a slow disk may lag for as long as other shards are written. A drain onto it would never end.
func TestCatchUpOutwaitsFlushesThatKeepLagging(t *testing.T) {
	inWorld(t, three, func(t *testing.T, w *world) {
		l, slow := w.Prefer(w.Nodes[0], rig.Shard), w.Nodes[2]
		slow.DelayFlushes(time.Minute)
		defer slow.DelayFlushes(0)
		for !slow.Disk.DB.FlushesLag() {
			w.fill(l, 1, 64<<10)
			time.Sleep(10 * time.Millisecond)
		}
		w.Isolate(slow)
		time.Sleep(3 * time.Second)
		w.fill(l, 100, 10)
		w.Net.Heal()
		time.Sleep(10 * time.Second)
		if lacks := statusOf(w.Nodes[0], rig.Shard).LastIndex - statusOf(slow, rig.Shard).LastIndex; lacks > 0 || !slow.Disk.DB.FlushesLag() {
			t.Errorf("it lacks %d entries, and its flushes lag: %v", lacks, slow.Disk.DB.FlushesLag())
		}
	})
}

// Nothing would put it in doubt again, so its shard would be a copy short and be called whole.
func TestReplicaThatHasCaughtUpIsNotPutOffAgain(t *testing.T) {
	inWorld(t, three, func(t *testing.T, w *world) {
		laggard := w.Nodes[2]
		l := w.Prefer(w.Nodes[0], rig.Shard)
		time.Sleep(time.Second)
		w.Isolate(laggard)
		time.Sleep(5 * time.Minute)
		w.Net.Heal()
		laggard.Store.Doubt()
		if time.Sleep(3 * time.Second); !laggard.Store.CaughtUp() {
			t.Fatal("it had missed next to nothing, and is still in doubt")
		}

		w.Isolate(laggard)
		w.fill(l, 512, 10)
		w.Net.Heal()
		want := w.Nodes[0].Store.Replicas()[0].Commit
		if time.Sleep(4 * time.Second); laggard.Store.Replicas()[0].Applied < want {
			t.Error("a hiccup has left it behind")
		}
	})
}

// Applying is most of the work of a catch-up, and a vote needs only the log.
func TestNeededReplicaAppliesOnlyOnceItHasTheLog(t *testing.T) {
	inWorld(t, three, func(t *testing.T, w *world) {
		const missed = 400
		l, back := w.Prefer(w.Nodes[0], rig.Shard), w.Nodes[2]
		back.Crash()
		for range missed {
			w.set(l, 1, make([]byte, 50<<10))
		}
		time.Sleep(2 * time.Second) // until none is in memory, from where it would be pushed
		back.Restart()
		back.DelaySyncs(90 * time.Millisecond) // the leader counts on the other follower for a second yet
		w.Nodes[1].Crash()
		w.set(l, 2, []byte("needs it"))
		if st := statusOf(back, rig.Shard); st.Applied > missed/2 {
			t.Errorf("it had applied %d entries of %d before it could vote", st.Applied, st.LastIndex)
		}
		time.Sleep(2 * time.Second)
		if st := statusOf(back, rig.Shard); st.Applied != st.LastIndex {
			t.Errorf("it has still applied only %d entries of %d", st.Applied, st.LastIndex)
		}
		back.DelaySyncs(0)
	})
}

// Messages that are not for Raft are spared its checks, so none may pass for an answer to a fetch.
func TestBugRefusalAnswersAFetch(t *testing.T) {
	inWorld(t, three, func(t *testing.T, w *world) {
		leader, follower := w.Nodes[0], w.Nodes[1]
		w.Prefer(leader, rig.Shard)
		time.Sleep(time.Second)
		for _, story := range []struct {
			answer *pb.Message
			taken  bool
		}{
			{answer: &pb.Message{Type: int32(raftpb.MsgApp)}, taken: true},
			{answer: &pb.Message{Type: int32(raftpb.MsgProp), Refused: true}},
			{answer: &pb.Message{Type: int32(raftpb.MsgProp), Missing: true}},
			{answer: &pb.Message{Type: int32(raftpb.MsgProp), Recall: 1}},
		} {
			story.answer.From, story.answer.To, story.answer.Term = 1, 2, 3
			payload := codec.Encode(story.answer)
			leader.Store.Transport.HandleBulkCall(transport.KindFetch, time.Second, func(_ ident.Node, _ []byte, answer func([]byte, func())) {
				answer(payload, func() {})
			})
			if got := follower.Store.Call(leader.ID, &pb.Fetch{From: 2, Term: 3}); (got != nil) != story.taken {
				t.Errorf("of the answer %v it takes %v", story.answer, got)
			}
		}
	})
}

// The replica that is needed for a majority has missed several pieces of the log, which take a minute to apply.
func TestBugReturnedNodeReplaysLargeStates(t *testing.T) {
	config := rig.Config{Nodes: 3, Replicas: 3, Tune: func(c *replication.Config) { c.Actors = largeStateCells{} }}
	inBothStores(t, config, func(t *testing.T, w *world) {
		returner, leader, other := w.Nodes[0], w.Nodes[1], w.Nodes[2]
		l := w.Prefer(leader, rig.Shard)
		returner.Crash()
		for i := range 6000 {
			w.set(l, ident.Slice(1+i%4), make([]byte, 500))
		}
		returner.Restart()
		time.Sleep(3 * time.Second)

		leader.Crash()
		began := time.Now()
		_, l = w.Leader(rig.Shard, other)
		if w.set(l, 1, []byte("next")); time.Since(began) > 5*time.Second {
			t.Errorf("the shard committed nothing for %v", time.Since(began))
		}

		backlog := func() uint64 { st := statusOf(returner, rig.Shard); return st.LastIndex - st.Applied }
		before := backlog()
		for range 100 {
			w.set(l, 1, make([]byte, 500))
		}
		if backlog() > before+2 {
			t.Errorf("its backlog has grown from %d entries to %d", before, backlog())
		}
	})
}
