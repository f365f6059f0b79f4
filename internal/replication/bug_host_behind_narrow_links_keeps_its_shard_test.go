package replication_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/test/rig"
)

// One write would take a minute to reach either follower, while heartbeats are prompt. The leader must not sit that out.
func TestBugHostBehindNarrowLinksKeepsItsShard(t *testing.T) {
	inWorld(t, rig.Config{Nodes: 3, Replicas: 3}, func(t *testing.T, w *world) {
		l := w.Prefer(w.Nodes[0], rig.Shard)
		for _, n := range w.Nodes[1:] {
			n.Narrow(60 << 10)
			defer n.Narrow(0)
		}
		value, began := make([]byte, 3<<20), time.Now()
		_, _ = rand.NewChaCha8([32]byte{}).Read(value)
		_, _ = l.Commit(t.Context(), append(cellKey(0), value...))
		if took := time.Since(began); took > 15*time.Second {
			t.Errorf("the leader has held on for %v", took)
		}
	})
}

// Where all links are narrow, a write that is retried gets through in the end.
func TestBugNarrowLinksHandALargeWriteRoundForEver(t *testing.T) {
	inWorld(t, rig.Config{Nodes: 3, Replicas: 3}, func(t *testing.T, w *world) {
		w.Prefer(w.Nodes[0], rig.Shard)
		for _, n := range w.Nodes {
			n.Narrow(100 << 10)
			defer n.Narrow(0)
		}
		value := make([]byte, 3<<20)
		_, _ = rand.NewChaCha8([32]byte{}).Read(value)
		for began := time.Now(); time.Since(began) < 2*time.Minute; time.Sleep(time.Second) {
			_, l := w.Leader(rig.Shard)
			if _, err := l.Commit(t.Context(), append(cellKey(0), value...)); err == nil {
				return
			}
		}
		t.Error("the write has not got through")
	})
}
