package replication_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/test/rig"
)

// A compaction holds a block of each flush that it merges, and a block is as large as its row. So a follower
// whose compaction is slow must not let large rows pile up. It holds up nobody else, and catches up afterwards.
func TestBugCompactionDebtOutgrowsMemory(t *testing.T) {
	const memory, size, writes = 4 << 20, 2 << 20, 40
	inBothStores(t, rig.Config{Nodes: 3, Replicas: 3, Tune: func(c *replication.Config) { c.Memory = memory }}, func(t *testing.T, w *world) {
		l, slow := w.Prefer(w.Nodes[0], rig.Shard), w.Nodes[2]
		slow.DelayCompactions(time.Second)
		source, value, deepest := rand.NewChaCha8([32]byte{}), make([]byte, size), 0
		for range writes {
			_, _ = source.Read(value)
			began := time.Now()
			if w.set(l, 0, value); time.Since(began) > time.Second {
				t.Fatalf("a commit took %v", time.Since(began))
			}
			time.Sleep(20 * time.Millisecond)
			deepest = max(deepest, slow.Disk.Debt())
		}
		t.Logf("the debt reached %d", deepest)
		if deepest == 0 || deepest > memory/size+4 { // some flushes are on their way
			t.Errorf("compaction fell %d flushes behind", deepest)
		}
		slow.DelayCompactions(0)
		w.converge(slow)
	})
}
