package replication_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/test/rig"
)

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
