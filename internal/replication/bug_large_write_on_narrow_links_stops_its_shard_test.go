//go:build openbugs

package replication_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/test/rig"
)

// Every link needs 30 s for one write, which is retried. Whatever comes after it in the log waits as long.
func TestBugLargeWriteOnNarrowLinksStopsItsShard(t *testing.T) {
	inWorld(t, rig.Config{Nodes: 3, Replicas: 3}, func(t *testing.T, w *world) {
		w.Prefer(w.Nodes[0], rig.Shard)
		for _, n := range w.Nodes {
			n.Narrow(100 << 10)
			defer n.Narrow(0)
		}
		value := make([]byte, 3<<20)
		_, _ = rand.NewChaCha8([32]byte{}).Read(value)
		commit := func(command []byte) (took time.Duration) {
			for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
				_, l := w.Leader(rig.Shard)
				if _, err := l.Commit(t.Context(), command); err == nil || time.Since(began) > 2*time.Minute {
					return time.Since(began)
				}
			}
		}
		large, longest := make(chan time.Duration, 1), time.Duration(0)
		go func() { large <- commit(append(cellKey(0), value...)) }()
		for len(large) == 0 {
			time.Sleep(200 * time.Millisecond)
			longest = max(longest, commit(append(cellKey(1), 1)))
		}
		if longest > 15*time.Second {
			t.Errorf("the shard has committed nothing for %v", longest)
		}
	})
}
