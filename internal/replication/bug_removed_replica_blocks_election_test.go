package replication_test

import (
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/test/memnet"
	"github.com/keelhaul/keelhaul/test/rig"
)

// timeTakingCells takes time to apply, which under virtual time nothing else does.
type timeTakingCells struct{ cells }

func (c timeTakingCells) Apply(tx *replication.Tx, command []byte) (any, error) {
	time.Sleep(2 * time.Millisecond)
	return c.cells.Apply(tx, command)
}

// This is TestLeaderDiesWhenOnlyTheRemovedReplicaKnowsOfItsRemoval on a shard that is taking writes.
// The append that tells the removed replica of its removal also makes its log the longest, so it refuses
// its vote to the two that stay. They must learn from it that they no longer need that vote.
func TestBugRemovedReplicaBlocksElection(t *testing.T) {
	config := rig.Config{Nodes: 4, Replicas: 4, Tune: func(c *replication.Config) { c.Actors = timeTakingCells{} }}
	inWorld(t, config, func(t *testing.T, w *world) {
		leader, stay, removed := w.Nodes[0], w.Nodes[1:3], w.Nodes[3]
		l := w.Prefer(leader, rig.Shard)
		time.Sleep(time.Second)
		// The leader and the replica that leaves are close, and the others 20 ms away.
		w.Net.Degrade([]string{leader.IP}, []string{stay[0].IP, stay[1].IP}, memnet.Conditions{Delay: 20 * time.Millisecond})
		write := func() {
			l.Propose(append(cellKey(2), 'x'), func(any, error) {})
			time.Sleep(time.Millisecond)
		}
		for range 10 {
			write()
		}
		removal := leader.Store.Replicas()[0].LastIndex + 1
		l.Reshape(rig.IDs(w.Nodes[:3]...))
		for i := 0; i < 100 && removed.Store.Replicas()[0].Commit < removal; i++ {
			write()
		}
		w.Net.PowerOff(leader.IP)
		w.Isolate(leader)
		leader.Crash()

		time.Sleep(time.Minute)
		if !slices.ContainsFunc(stay, func(n *rig.Node) bool { return n.Lead(rig.Shard) != nil }) {
			for _, n := range w.Nodes[1:] {
				r := n.Store.Replicas()[0]
				t.Logf("%s: %d voters, log to %d, commit %d (the removal is entry %d)", n.IP, len(r.Voters()), r.LastIndex, r.Commit, removal)
			}
			t.Fatal("a minute after one node died, the shard has no leader")
		}
	})
}
