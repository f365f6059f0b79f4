package replication_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/test/memnet"
	"github.com/keelhaul/keelhaul/test/rig"
)

// The old voter still counts two voters, and so needs the dead one. The newcomer knows that it
// is the third, but its log is the shorter. Neither can win until one tells the other of the commit.
func TestLeaderDiesWhenOnlyTheNewcomerKnowsOfItsPromotion(t *testing.T) {
	var held atomic.Bool
	tuned := 0
	config := rig.Config{Nodes: 3, Replicas: 2, Tune: func(c *replication.Config) {
		if tuned++; tuned == 1 {
			c.Actors = lateApplier{held: &held}
		}
	}}
	inWorld(t, config, func(t *testing.T, w *world) {
		defer held.Store(false)
		leader, voter, newcomer := w.Nodes[0], w.Nodes[1], w.Nodes[2]
		l := w.Prefer(leader, rig.Shard)
		time.Sleep(time.Second)
		l.Reshape(rig.IDs(w.Nodes...))
		time.Sleep(5 * time.Second) // for the learner to keep up

		// Until the leader has applied the promotion, the newcomer is sent nothing beyond it.
		held.Store(true)
		w.Net.Degrade([]string{leader.IP}, []string{voter.IP}, memnet.Conditions{Delay: 200 * time.Millisecond})
		write := func() {
			l.Propose(append(cellKey(2), 'x'), func(any, error) {})
			time.Sleep(time.Millisecond)
		}
		write()
		promotion := leader.Store.Replicas()[0].LastIndex + 1
		l.Reshape(rig.IDs(w.Nodes...))
		write()
		w.Await("the promotion to commit", func() bool { return newcomer.Store.Replicas()[0].Commit >= promotion })
		w.Net.PowerOff(leader.IP)
		w.Isolate(leader)
		held.Store(false)
		leader.Crash()
		if v, n := voter.Store.Replicas()[0], newcomer.Store.Replicas()[0]; v.Commit >= promotion || v.LastIndex <= n.LastIndex {
			t.Fatalf("the case did not arise: the promotion is entry %d, the voter has %+v and the newcomer %+v", promotion, v, n)
		}

		_, l = w.Leader(rig.Shard, voter, newcomer)
		w.set(l, 1, []byte("after"))
	})
}
