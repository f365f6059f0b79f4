//go:build openbugs

package replication_test

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/test/rig"
)

// A machine is reverted with its memory, so it trusts its disk. The one replica in reach was cut off for all the writes
// that it lost. To both it looks exactly as if the machine had been paused, and they elect a leader without those writes.
func TestBugRevertedWithoutAWitness(t *testing.T) {
	inWorld(t, three, func(t *testing.T, w *world) {
		a, b, c := w.Nodes[0], w.Nodes[1], w.Nodes[2]
		w.forget(a, b, c)
		b.Restart()
		time.Sleep(10 * time.Second)
		if b.Lead(rig.Shard) != nil || c.Lead(rig.Shard) != nil {
			t.Error("a replica leads without the last committed write")
		}
	})
}
