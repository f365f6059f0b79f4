package replication_test

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/test/memnet"
	"github.com/keelhaul/keelhaul/test/rig"
)

// A node that missed a split may get the lower half by a snapshot. It is then a voter of the
// upper half with no replica of it, and so had none that could be in doubt.
func TestBugMissingHalfCountsAsWhole(t *testing.T) {
	const right, middle = 2, ident.Slices / 2
	config := rig.Config{Nodes: 3, Replicas: 3, Tune: func(c *replication.Config) {
		c.LogBytes, c.Listed = 1<<10, func() []ident.Shard { return []ident.Shard{rig.Shard, right} }
	}}
	inWorld(t, config, func(t *testing.T, w *world) {
		whole, late := w.Prefer(w.Nodes[0], rig.Shard), w.Nodes[2]
		late.Crash()
		w.Must(whole.Split(t.Context(), middle, right))
		_, lower := w.Leader(rig.Shard)
		_, upper := w.Leader(right)
		w.set(lower, 1, make([]byte, 4<<10))
		for i := range ident.Slice(64) {
			w.set(upper, middle+i, make([]byte, 128<<10))
		}
		time.Sleep(2 * time.Second)

		w.Net.Degrade([]string{w.Nodes[0].IP, w.Nodes[1].IP}, []string{late.IP}, memnet.Conditions{Delay: 300 * time.Millisecond})
		late.Restart()
		late.Store.Doubt()
		lagged := false
		for began := time.Now(); !late.Store.CaughtUp(); time.Sleep(100 * time.Millisecond) {
			lagged = lagged || late.Store.Lagging()
			if time.Since(began) > 10*time.Minute {
				t.Fatal("it never caught up")
			}
		}
		if held := len(late.Store.Replicas()); held != 2 || !lagged {
			t.Errorf("it said that it had caught up, with %d of 2 replicas; that it lagged meanwhile: %v", held, lagged)
		}
	})
}
