package replication_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/replication"
	pb "github.com/keelhaul/keelhaul/internal/replication/replicationpb"
	"github.com/keelhaul/keelhaul/test/memnet"
	"github.com/keelhaul/keelhaul/test/rig"
)

// A replica that forgot its vote could give a second one in the same term.
func TestVoteSurvivesLossOfPower(t *testing.T) {
	inWorld(t, three, func(t *testing.T, w *world) {
		const term = 7
		voter := w.Nodes[2]
		w.Isolate(voter)
		ballot, err := (&pb.Message{
			Shard: uint32(rig.Shard), Type: int32(raftpb.MsgVote), From: 1, To: 3, Term: term, LogTerm: term - 1, Index: 9,
		}).MarshalVT()
		w.Must(err)
		voter.Store.Receive(w.Nodes[0].ID, ballot)
		synctest.Wait()
		voter.Crash()
		voter.Restart()
		if got := voter.Store.Replicas()[0].Term; got != term {
			t.Errorf("it voted in term %d, and came back in term %d", term, got)
		}
	})
}

// deaf is gossip that has lost touch with one node, though Raft has not.
type deaf struct {
	replication.Advisor
	self ident.Node
	lost *atomic.Uint64
}

func (d deaf) Fit() bool { return d.lost.Load() != uint64(d.self) }

func (d deaf) Willing(n ident.Node) bool { return d.Fit() && d.lost.Load() != uint64(n) }

func TestLeaderThatOnlyGossipHasLostIsReplaced(t *testing.T) {
	for name, alive := range map[string]int{"by two followers": 3, "by one": 2} {
		t.Run(name, func(t *testing.T) {
			var lost atomic.Uint64
			config := rig.Config{Nodes: 3, Replicas: 3, Tune: func(c *replication.Config) {
				c.Advisor = deaf{c.Advisor, c.Disk.Node(), &lost}
			}}
			inWorld(t, config, func(t *testing.T, w *world) {
				w.set(w.Prefer(w.Nodes[0], rig.Shard), 1, []byte("before"))
				for _, n := range w.Nodes[alive:] {
					n.Crash()
				}
				start := time.Now()
				lost.Store(uint64(w.Nodes[0].ID))
				_, l := w.Leader(rig.Shard, w.Nodes[1:alive]...)
				w.set(l, 2, []byte("after"))
				if took := time.Since(start); took > 5*time.Second {
					t.Errorf("it took %v", took)
				}
			})
		})
	}
}

// Two replicas go at once: one crashes, and the one with the longest log is stopping.
func TestUnfitReplicaHandsOnTheLongestLog(t *testing.T) {
	var lost atomic.Uint64
	config := rig.Config{Nodes: 3, Replicas: 3, Tune: func(c *replication.Config) {
		c.Advisor = bereaved{deaf{c.Advisor, c.Disk.Node(), &lost}, c.Transport.Refused}
	}}
	inWorld(t, config, func(t *testing.T, w *world) {
		leader, stopping, behind := w.Nodes[0], w.Nodes[1], w.Nodes[2]
		l := w.Prefer(leader, rig.Shard)
		w.Net.Cut(ips(leader), ips(behind))
		w.set(l, 1, []byte("only two have this"))
		lost.Store(uint64(stopping.ID))
		leader.Crash()
		w.Net.Heal()
		start := time.Now()
		_, l = w.Leader(rig.Shard, behind)
		w.set(l, 2, []byte("after"))
		if took := time.Since(start); took > 3*time.Second {
			t.Errorf("it took %v", took)
		}
	})
}

// bereaved is gossip that also knows who has crashed.
type bereaved struct {
	replication.Advisor
	crashed func(ident.Node) bool
}

func (b bereaved) Willing(n ident.Node) bool { return b.Advisor.Willing(n) && !b.crashed(n) }

// Those who stay still count the removed replica until they hear that its
// removal is committed, so they need its vote.
func TestLeaderDiesWhenOnlyTheRemovedReplicaKnowsOfItsRemoval(t *testing.T) {
	inWorld(t, rig.Config{Nodes: 4, Replicas: 4}, func(t *testing.T, w *world) {
		leader, stay, removed := w.Nodes[0], w.Nodes[1:3], w.Nodes[3]
		l := w.Prefer(leader, rig.Shard)
		time.Sleep(time.Second)
		before := leader.Store.Replicas()[0].Commit
		w.Net.Degrade([]string{leader.IP}, []string{stay[0].IP, stay[1].IP}, memnet.Conditions{Delay: 200 * time.Millisecond})
		l.Reshape(rig.IDs(w.Nodes[:3]...))
		w.Await("the removal to commit", func() bool { return removed.Store.Replicas()[0].Commit > before })
		w.Net.PowerOff(leader.IP)
		w.Isolate(leader)
		leader.Crash()

		_, l = w.Leader(rig.Shard, stay...)
		w.set(l, 1, []byte("after"))
		if voters := l.Descriptor().Voters(); len(voters) != 3 {
			t.Errorf("the voters are %v", voters)
		}
	})
}

// lateApplier holds one node's applier up, for as long as the test says.
type lateApplier struct {
	cells
	held *atomic.Bool
}

func (c lateApplier) Apply(tx *replication.Tx, command []byte) (any, error) {
	for c.held.Load() {
		time.Sleep(time.Millisecond)
	}
	return c.cells.Apply(tx, command)
}

// A transferee ignores the order to take over while it has a change of membership to apply.
func TestTransfereeThatWasNotReadyIsOrderedAgain(t *testing.T) {
	var held atomic.Bool
	const transfereeAt = 1
	tuned := 0
	config := rig.Config{Nodes: 4, Replicas: 3, Tune: func(c *replication.Config) {
		if tuned++; tuned == transfereeAt+1 {
			c.Actors = lateApplier{held: &held}
		}
	}}
	inWorld(t, config, func(t *testing.T, w *world) {
		leader, transferee := w.Nodes[0], w.Nodes[transfereeAt]
		l := w.Prefer(leader, rig.Shard)
		held.Store(true)
		defer held.Store(false)
		w.set(l, 1, []byte("in the way"))
		l.Reshape(rig.IDs(w.Nodes...))
		time.Sleep(time.Second)

		leader.Store.HandOver(rig.Shard, transferee.ID)
		time.Sleep(200 * time.Millisecond)
		if transferee.Store.Replicas()[0].Leader != leader.ID {
			t.Fatal("the transferee took the first order")
		}
		held.Store(false)
		time.Sleep(300 * time.Millisecond)
		if transferee.Store.Replicas()[0].Leader != transferee.ID {
			t.Error("the shard stands still, waiting for the hand-over to time out")
		}
	})
}
