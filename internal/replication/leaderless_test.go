package replication_test

import (
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/test/rig"
)

// The table lists a replica that no node has yet. After a moment it is no vote, and it is one again when it comes.
func TestMissingReplicaIsLeaderless(t *testing.T) {
	const right = 2
	config := rig.Config{Nodes: 3, Replicas: 3, Tune: func(c *replication.Config) {
		c.Listed = func() []ident.Shard { return []ident.Shard{rig.Shard, right} }
	}}
	inWorld(t, config, func(t *testing.T, w *world) {
		lead, store := w.Prefer(w.Nodes[0], rig.Shard), w.Nodes[2].Store
		expect := func(want ...ident.Shard) {
			t.Helper()
			time.Sleep(5 * time.Second)
			store.Lagging()
			if got := store.Leaderless(); !slices.Equal(got, want) {
				t.Errorf("the leaderless replicas are %v, want %v", got, want)
			}
		}
		expect(right)
		w.Must(lead.Split(t.Context(), ident.Slices/2, right))
		expect()
	})
}
