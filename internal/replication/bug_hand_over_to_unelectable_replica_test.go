package replication_test

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/test/rig"
)

// The preferred replica of five reaches only the leader. It keeps up, and can never be elected.
func TestBugHandOverToUnelectableReplicaForEver(t *testing.T) {
	inWorld(t, rig.Config{Nodes: 5, Replicas: 5}, func(t *testing.T, w *world) {
		preferred := w.Nodes[0]
		w.Prefer(preferred, rig.Shard)
		w.Isolate(preferred)
		time.Sleep(5 * time.Second)
		leader, _ := w.Leader(rig.Shard)
		w.Net.Heal()
		for _, n := range w.Nodes[1:] {
			if n != leader {
				w.Net.Cut([]string{preferred.IP}, []string{n.IP})
			}
		}

		var longest time.Duration
		for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(100 * time.Millisecond) {
			_, l := w.Leader(rig.Shard)
			since := time.Now()
			select {
			case <-l.Done():
			case <-time.After(20 * time.Second):
			}
			longest = max(longest, time.Since(since))
		}
		if longest < 15*time.Second {
			t.Errorf("in a minute, no lead lasted over %v", longest)
		}

		w.Net.Heal()
		time.Sleep(90 * time.Second)
		if n, _ := w.Leader(rig.Shard); n != preferred {
			t.Error("the shard has not gone back")
		}
	})
}
