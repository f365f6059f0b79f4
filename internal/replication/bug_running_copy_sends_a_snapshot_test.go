//go:build openbugs

package replication_test

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/test/rig"
)

// As in [TestBugRunningCopyNeverMetTheFollower], but the copy has truncated its log beyond the end of the original's.
// They have no entry to compare, so the original looks like a replica that needs a snapshot.
func TestBugRunningCopySendsASnapshot(t *testing.T) {
	inWorld(t, rig.Config{Nodes: 3, Replicas: 3, Tune: func(c *replication.Config) { c.LogBytes = 64 << 10 }}, func(t *testing.T, w *world) {
		b, c := w.forkApart(1, 100, 4<<10)
		b.Restart()
		c.Restart()
		time.Sleep(20 * time.Second)
		if b.Lead(rig.Shard) != nil || c.Lead(rig.Shard) != nil {
			t.Error("an original goes on with the copy's rows")
		}
	})
}
