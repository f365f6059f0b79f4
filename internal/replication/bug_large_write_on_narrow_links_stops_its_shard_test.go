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
		for range 10 {
			_, l := w.Leader(rig.Shard)
			began := time.Now()
			_, err := l.Commit(t.Context(), append(cellKey(0), value...))
			if took := time.Since(began); took > 15*time.Second {
				t.Fatalf("the shard has committed nothing for %v", took)
			} else if err == nil {
				return
			}
			time.Sleep(time.Second)
		}
	})
}
