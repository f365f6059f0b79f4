package replication_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/test/rig"
)

// Followers that take long over large entries, but get them, are no sign of lost packets.
func TestLargeEntriesOnSlowDisksMoveNoShard(t *testing.T) {
	inWorld(t, three, func(t *testing.T, w *world) {
		lead := w.Prefer(w.Nodes[0], rig.Shard)
		for _, n := range w.Nodes[1:] {
			n.DelaySyncs(1800 * time.Millisecond)
			defer n.DelaySyncs(0)
		}
		for range 3 {
			w.set(lead, 1, make([]byte, 1100<<10))
		}
		if lead.Over() {
			t.Error("the leader gave the shard up")
		}
	})
}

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

// One row takes 30 s to cross the link, in a snapshot or in the log. It must cross once.
func TestBugLargeStateNeverCrossesANarrowLink(t *testing.T) {
	const size, bytesPerSecond = 3 << 20, 100 << 10
	for name, replicas := range map[string]int{"snapshot": 2, "log": 3} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, rig.Config{Nodes: 3, Replicas: replicas}, func(t *testing.T, w *world) {
				l, far := w.Prefer(w.Nodes[0], rig.Shard), w.Nodes[2]
				far.Narrow(bytesPerSecond)
				defer far.Narrow(0)
				w.fill(l, 1, size)
				for began := time.Now(); !l.Reshape(rig.IDs(w.Nodes...)) || len(w.rows(far)) == 0; time.Sleep(time.Second) {
					if time.Since(began) > 40*time.Second {
						t.Fatal("the row has not crossed")
					}
				}
				w.converge(far)
				if installed := far.Metric("keelhaul_replication_snapshots_installed_total"); installed != float64(3-replicas) {
					t.Errorf("it has installed %.0f snapshots", installed)
				}
			})
		})
	}
}

// A large write waits for compaction to catch up. Small writes of another shard, which do not wait, must not keep it behind for ever.
func TestBugLargeWriteWaitsBehindSmallOnes(t *testing.T) {
	const memory, large, small = 4 << 20, 3 << 20, 32 << 10
	inBothStores(t, rig.Config{Nodes: 1, Replicas: 1, Tune: func(c *replication.Config) { c.Memory = memory }}, func(t *testing.T, w *world) {
		n, leads := w.Nodes[0], w.divide(2)
		n.DelayCompactions(5 * time.Second)
		defer n.DelayCompactions(0)
		source, value := rand.NewChaCha8([32]byte{}), make([]byte, small)
		writeSmall := func() {
			_, _ = source.Read(value)
			w.set(leads[1], 1, value)
			time.Sleep(3 * time.Millisecond)
		}
		for i := 0; n.Disk.Debt() < 4; i++ {
			if writeSmall(); i > 5000 {
				t.Fatal("the story failed: compaction never fell behind")
			}
		}
		began, done := time.Now(), make(chan error, 1)
		go func() {
			_, err := leads[0].Commit(t.Context(), append(w.cells.key(0), make([]byte, large)...))
			done <- err
		}()
		for len(done) == 0 && time.Since(began) < 30*time.Second {
			writeSmall()
		}
		if len(done) == 0 {
			t.Errorf("a large write still waits after %v", time.Since(began))
		}
	})
}
