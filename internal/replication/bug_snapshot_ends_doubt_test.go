//go:build openbugs

package replication_test

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/ident"
	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/test/memnet"
	"github.com/keelhaul/keelhaul/test/rig"
)

// A node that is back counts as behind until no replica is in doubt. But to install a snapshot opens
// the replica anew, without its doubt, although it still lacks all that was committed during the copy.
// So `keelhaul status` counts no shard as under-replicated, which tells the operator to take the next
// node away, and a graceful stop no longer waits for the replica. The shard then stands still.
func TestBugSnapshotEndsDoubt(t *testing.T) {
	config := rig.Config{Nodes: 3, Replicas: 3, Tune: func(c *replication.Config) { c.LogBytes = 16 << 20 }}
	inWorld(t, config, func(t *testing.T, w *world) {
		leader, next, returner := w.Nodes[0], w.Nodes[1], w.Nodes[2]
		l := w.Prefer(leader, rig.Shard)
		w.Isolate(returner)
		w.fill(l, 256, 128<<10)
		time.Sleep(5 * time.Second)

		w.Net.Heal()
		// A copy goes at about 0.5 MB a second, and 0.2 MB are written in that time.
		w.Net.Degrade([]string{leader.IP}, []string{returner.IP}, memnet.Conditions{Delay: 500 * time.Millisecond})
		returner.Store.Doubt()
		for i, began := 0, time.Now(); !returner.Store.CaughtUp() || len(returner.Store.Replicas()) == 0; i++ {
			if time.Since(began) > 10*time.Minute {
				t.Fatal("it never caught up")
			}
			w.set(l, ident.Slice(1+i%16), make([]byte, 20<<10))
			time.Sleep(100 * time.Millisecond)
		}
		lacks := leader.Store.Replicas()[0].Commit - returner.Store.Replicas()[0].LastIndex

		next.Crash()
		began := time.Now()
		w.Await("a write", func() bool {
			_, l = w.Leader(rig.Shard, leader, returner)
			_, err := l.Commit(t.Context(), append(cellKey(1), 'x'))
			return err == nil
		})
		if lacks > 100 { // ten seconds' worth
			t.Errorf("it said that it had caught up, and lacked %d entries; with the next node down, a write took %v", lacks, time.Since(began).Round(time.Second))
		}
	})
}
