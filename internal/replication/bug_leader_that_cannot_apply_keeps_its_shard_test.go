package replication_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/test/rig"
)

// The leader's writes wait for its disk. Its followers commit its entries, and apply them.
func TestBugLeaderThatCannotApplyKeepsItsShard(t *testing.T) {
	var held atomic.Bool
	opened := 0
	inWorld(t, rig.Config{Nodes: 3, Replicas: 3, Tune: func(c *replication.Config) {
		if opened++; opened == 1 {
			c.Actors = lateApplier{held: &held}
		}
	}}, func(t *testing.T, w *world) {
		slow := w.Nodes[0]
		l := w.Prefer(slow, rig.Shard)
		held.Store(true)
		defer held.Store(false)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		if _, err := l.Commit(ctx, cellKey(1)); err != replication.ErrLeadOver {
			t.Fatalf("after 5 s the command has got %v", err)
		}
		_, successor := w.Leader(rig.Shard, w.Nodes[1:]...)
		w.set(successor, 2, []byte("served"))

		// With no work it looks as well as any, and must not have the shard straight back.
		held.Store(false)
		if time.Sleep(10 * time.Second); successor.Over() {
			t.Error("the shard has gone back at once")
		}
		time.Sleep(30 * time.Second)
		w.Leader(rig.Shard, slow)
	})
}
