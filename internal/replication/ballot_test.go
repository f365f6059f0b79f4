package replication_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/test/rig"
)

// knowsOfDeath is gossip that has noticed one failure.
type knowsOfDeath struct {
	replication.Advisor
	dead *atomic.Uint64
}

func (k knowsOfDeath) Willing(n ident.Node) bool { return uint64(n) != k.dead.Load() }

// A vote can wait behind many syncs, of which none is a stall, as when its node installs a snapshot of another shard.
func TestBallotWaitsForASlowVoteThatEveryQuorumNeeds(t *testing.T) {
	for _, voters := range []int{3, 4} {
		t.Run(fmt.Sprint(voters, " voters"), func(t *testing.T) {
			const vote = 7 * time.Second
			var dead atomic.Uint64
			config := rig.Config{Nodes: voters, Replicas: voters, Tune: func(c *replication.Config) { c.Advisor = knowsOfDeath{c.Advisor, &dead} }}
			inWorld(t, config, func(t *testing.T, w *world) {
				old, slow := w.Nodes[0], w.Nodes[voters-1]
				w.set(w.Prefer(old, rig.Shard), 1, []byte("turn"))
				time.Sleep(2 * time.Second)
				before := statusOf(old, rig.Shard).Term
				slow.DelaySyncs(vote)
				defer slow.DelaySyncs(0)
				old.Crash()
				dead.Store(uint64(old.ID))
				leader, _ := w.Leader(rig.Shard)
				if elections := statusOf(leader, rig.Shard).Term - before; elections != 1 {
					t.Errorf("it took %d elections", elections)
				}
			})
		})
	}
}
