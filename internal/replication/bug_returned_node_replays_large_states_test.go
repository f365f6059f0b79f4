package replication_test

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/test/rig"
)

// The replica that is needed for a majority has missed several pieces of the log, which take a minute to apply.
func TestBugReturnedNodeReplaysLargeStates(t *testing.T) {
	config := rig.Config{Nodes: 3, Replicas: 3, Tune: func(c *replication.Config) { c.Actors = largeStateCells{} }}
	inBothStores(t, config, func(t *testing.T, w *world) {
		returner, leader, other := w.Nodes[0], w.Nodes[1], w.Nodes[2]
		l := w.Prefer(leader, rig.Shard)
		returner.Crash()
		for i := range 6000 {
			w.set(l, ident.Slice(1+i%4), make([]byte, 500))
		}
		returner.Restart()
		time.Sleep(3 * time.Second)

		leader.Crash()
		began := time.Now()
		_, l = w.Leader(rig.Shard, other)
		if w.set(l, 1, []byte("next")); time.Since(began) > 5*time.Second {
			t.Errorf("the shard committed nothing for %v", time.Since(began))
		}

		backlog := func() uint64 { st := statusOf(returner, rig.Shard); return st.LastIndex - st.Applied }
		before := backlog()
		for range 100 {
			w.set(l, 1, make([]byte, 500))
		}
		if backlog() > before+2 {
			t.Errorf("its backlog has grown from %d entries to %d", before, backlog())
		}
	})
}
