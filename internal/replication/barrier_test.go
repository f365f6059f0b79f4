package replication_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/test/memnet"
	"github.com/keelhaul/keelhaul/test/rig"
)

// readFor passes a barrier every 10 ms, and returns how many it passed and how long the slowest took.
func (w *world) readFor(ctx context.Context, l *replication.Lead, d time.Duration) (reads int, slowest time.Duration) {
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		start := time.Now()
		w.Must(l.Barrier(ctx))
		reads, slowest = reads+1, max(slowest, time.Since(start))
	}
	return reads, slowest
}

func TestBarriersAskOnlyTheQuickerFollower(t *testing.T) {
	onQuietShard(t, func(t *testing.T, w *world, lead *replication.Lead) {
		const writes = "keelhaul_transport_writes_total"
		leader, near, far := w.Nodes[0], w.Nodes[1], w.Nodes[2]
		for _, delay := range []time.Duration{100 * time.Microsecond, 100 * time.Microsecond, 8 * time.Millisecond} {
			w.Net.Degrade(ips(leader), ips(near), memnet.Conditions{Delay: delay})
			w.Net.Degrade(ips(leader), ips(far), memnet.Conditions{Delay: delay + time.Millisecond})
			w.readFor(t.Context(), lead, 2*time.Second)

			byNear, byFar := near.Metric(writes), far.Metric(writes)
			reads, _ := w.readFor(t.Context(), lead, 10*time.Second)
			byNear, byFar = near.Metric(writes)-byNear, far.Metric(writes)-byFar
			if int(byNear) < reads || byFar > 90 { // heartbeats come at most at each tick
				t.Errorf("for %d reads the near follower wrote %v times, and the far one %v", reads, byNear, byFar)
			}
			if byFar < 20 {
				t.Errorf("the far follower answered only %v heartbeats in 10 s", byFar)
			}
			near, far = far, near
		}
	})
}

func TestBarrierSoonTurnsFromASilentFollower(t *testing.T) {
	onQuietShard(t, func(t *testing.T, w *world, lead *replication.Lead) {
		w.Net.Degrade(ips(w.Nodes[0]), ips(w.Nodes[2]), memnet.Conditions{Delay: time.Millisecond})
		w.readFor(t.Context(), lead, 1500*time.Millisecond)
		w.Isolate(w.Nodes[1])
		if _, slowest := w.readFor(t.Context(), lead, 3*time.Second); slowest > 10*time.Millisecond {
			t.Errorf("a read took %v", slowest)
		}
	})
}

func TestReaderIsLetGoAtItsDeadline(t *testing.T) {
	inWorld(t, three, func(t *testing.T, w *world) {
		l := w.Prefer(w.Nodes[0], rig.Shard)
		w.Isolate(w.Nodes[0])
		outcomes := make(chan error, 3)
		for _, deadline := range []time.Time{{}, time.Now().Add(200 * time.Millisecond), time.Now().Add(time.Minute)} {
			l.AfterBarrier(deadline, func(err error) { outcomes <- err })
		}
		for _, want := range []error{context.DeadlineExceeded, replication.ErrLeadOver, replication.ErrLeadOver} {
			if err := <-outcomes; !errors.Is(err, want) {
				t.Errorf("got %v, want %v", err, want)
			}
		}
	})
}
