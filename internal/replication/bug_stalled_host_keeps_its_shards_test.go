package replication_test

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/test/rig"
)

// The leader's last entries are neither in memory nor synced, so no transferee can fetch them.
func TestBugStalledHostKeepsItsShards(t *testing.T) {
	var unfit bench
	config := rig.Config{Nodes: 3, Replicas: 3, StoreMemory: 256 << 20, Tune: func(c *replication.Config) {
		c.Advisor, c.Memory = benchAdvisor{c.Advisor, &unfit, c.Disk.Node()}, 2<<20
	}}
	inWorld(t, config, func(t *testing.T, w *world) {
		stalled := w.Nodes[0]
		l := w.Prefer(stalled, rig.Shard)
		time.Sleep(time.Second)
		stalled.DelaySyncs(40 * time.Second)
		defer stalled.DelaySyncs(0)
		for range 40 {
			l.Propose(append(cellKey(1), make([]byte, 100<<10)...), func(any, error) {})
		}
		time.Sleep(2 * time.Second)
		if has, all := statusOf(w.Nodes[1], rig.Shard).LastIndex, statusOf(stalled, rig.Shard).LastIndex; has == all {
			t.Fatal("a follower has the whole log")
		}
		unfit.node.Store(uint64(stalled.ID))
		began := time.Now()
		if w.Leader(rig.Shard, w.Nodes[1:]...); time.Since(began) > 5*time.Second {
			t.Errorf("the shard had no leader for %v", time.Since(began))
		}
	})
}
