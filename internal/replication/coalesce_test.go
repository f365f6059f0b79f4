package replication_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/test/memnet"
	"github.com/keelhaul/keelhaul/test/rig"
)

// onQuietShard runs a test on a quiet shard, whose nodes' beats are out of step.
func onQuietShard(t *testing.T, test func(t *testing.T, w *world, lead *replication.Lead)) {
	onTunedQuietShard(t, func(c *replication.Config) { c.CheckEvery = time.Hour }, test)
}

func onTunedQuietShard(t *testing.T, tune func(*replication.Config), test func(t *testing.T, w *world, lead *replication.Lead)) {
	config := rig.Config{Nodes: 3, Replicas: 3, Tune: tune}
	inWorld(t, config, func(t *testing.T, w *world) {
		for _, n := range w.Nodes {
			n.Crash()
			time.Sleep(130 * time.Millisecond)
			n.Restart()
		}
		lead := w.Prefer(w.Nodes[0], rig.Shard)
		time.Sleep(5 * time.Second)
		test(t, w, lead)
	})
}

// The follower's beats are 130 ms after the leader's. A link that is slow by fits
// brings the heartbeats now before them, and now after.
func TestQuietFollowerAnswersAtEachOfItsOwnBeats(t *testing.T) {
	onlyBeats := func(c *replication.Config) { c.CheckEvery, c.TrialEvery = time.Hour, time.Hour }
	onTunedQuietShard(t, onlyBeats, func(t *testing.T, w *world, lead *replication.Lead) {
		const step, beat = 10 * time.Millisecond, 500 * time.Millisecond
		leader, follower := w.Nodes[0], w.Nodes[1]
		writes := func() float64 {
			synctest.Wait()
			return follower.Metric("keelhaul_transport_writes_total")
		}
		var last time.Time
		for i := range 40 {
			w.Net.Degrade(ips(leader), ips(follower), memnet.Conditions{Delay: time.Duration(100+i%2*60) * time.Millisecond})
			for range beat / step {
				before := writes()
				if time.Sleep(step); writes() == before {
					continue
				}
				if gap := time.Since(last); gap != beat && !last.IsZero() {
					t.Fatalf("%v between two answers", gap)
				}
				last = time.Now()
			}
		}
		if time.Since(last) > beat || lead.Over() {
			t.Error("the answers stopped, or the shard lost its leader")
		}
	})
}

func TestCoalescedHeartbeatsDelayNeitherReadsNorWrites(t *testing.T) {
	onQuietShard(t, func(t *testing.T, w *world, lead *replication.Lead) {
		for range 10 {
			start := time.Now()
			w.Must(lead.Barrier(t.Context()))
			w.set(lead, 1, []byte("x"))
			if took := time.Since(start); took > 10*time.Millisecond {
				t.Fatalf("a read and a write took %v", took)
			}
			time.Sleep(3070 * time.Millisecond)
		}
	})
}

func TestQuietLeaderThatIsCutOffIsReplacedAsSoon(t *testing.T) {
	onQuietShard(t, func(t *testing.T, w *world, _ *replication.Lead) {
		start := time.Now()
		w.Isolate(w.Nodes[0])
		w.Leader(rig.Shard, w.Nodes[1:]...)
		if took := time.Since(start); took > 2*time.Second {
			t.Errorf("it took %v", took)
		}
	})
}
