package replication_test

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/replication"
	pb "github.com/keelhaul/keelhaul/internal/replication/replicationpb"
	"github.com/keelhaul/keelhaul/test/raftcheck"
	"github.com/keelhaul/keelhaul/test/rig"
)

// These tests cut a node's power at the moments that unsynced.go lists.

// ambush is a world in which Raft's invariants are checked, and a node can be caught as it sends a message.
type ambush struct {
	*world
	checker *raftcheck.Checker
	cue     atomic.Pointer[func(*pb.Message) bool]
	caught  chan ident.Node
}

func inAmbush(t *testing.T, c rig.Config, test func(*testing.T, *ambush)) {
	a := &ambush{checker: raftcheck.New(func(err error) { t.Error(err) })}
	tune := c.Tune
	c.Tune = func(c *replication.Config) {
		if tune != nil {
			tune(c)
		}
		p := &watchedProcess{ambush: a, node: c.Disk.Node()}
		p.Observer = a.checker.Until(p.caught.Load)
		c.Observer = p
	}
	inWorld(t, c, func(t *testing.T, w *world) {
		a.world, a.caught = w, make(chan ident.Node, 1)
		test(t, a)
	})
}

type watchedProcess struct {
	replication.Observer
	ambush *ambush
	node   ident.Node
	caught atomic.Bool
}

func (p *watchedProcess) Sent(m *pb.Message) {
	p.Observer.Sent(m)
	if cue := p.ambush.cue.Load(); cue != nil && (*cue)(m) && p.ambush.cue.CompareAndSwap(cue, nil) {
		p.caught.Store(true)
		p.ambush.caught <- p.node
	}
}

// strike slows all disks, runs provoke, and restarts the first node to send a message that is the cue.
// No time passes in between, so the node loses every write whose sync had not ended.
func (a *ambush) strike(provoke func(), cue func(*pb.Message) bool) (victim *rig.Node) {
	a.t.Helper()
	for _, n := range a.Nodes {
		n.DelaySyncs(slowSync)
	}
	a.cue.Store(&cue)
	provoke()
	select {
	case id := <-a.caught:
		victim = a.Nodes[slices.Index(rig.IDs(a.Nodes...), id)]
	case <-time.After(time.Minute):
		a.t.Fatal("nobody sent such a message")
	}
	victim.Crash()
	for _, n := range a.Nodes {
		n.DelaySyncs(0)
	}
	victim.Restart()
	return victim
}

// goOn checks that the shard still takes a write, and that all nodes end with the same rows.
func (a *ambush) goOn(shard ident.Shard, slice ident.Slice) {
	a.t.Helper()
	time.Sleep(10 * time.Second) // for any election to end
	a.set(a.Prefer(a.Nodes[0], shard), slice, []byte("after"))
	a.converge(a.Nodes...)
}

func is(m *pb.Message, kind raftpb.MessageType) bool { return raftpb.MessageType(m.Type) == kind }

func TestNoMessageOfAnElectionOutrunsItsSync(t *testing.T) {
	for _, kind := range []raftpb.MessageType{raftpb.MsgVote, raftpb.MsgVoteResp, raftpb.MsgApp, raftpb.MsgAppResp, raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp} {
		for _, replicas := range []int{3, 5} {
			t.Run(fmt.Sprintf("%v of %d", kind, replicas), func(t *testing.T) {
				inAmbush(t, rig.Config{Nodes: replicas, Replicas: replicas}, func(t *testing.T, a *ambush) {
					old := a.Nodes[0]
					a.set(a.Prefer(old, rig.Shard), 1, []byte("before"))
					term := statusOf(old, rig.Shard).Term
					a.strike(func() { old.Store.HandOver(rig.Shard, a.Nodes[1].ID) }, func(m *pb.Message) bool { return is(m, kind) && m.Term > term })
					a.goOn(rig.Shard, 2)
				})
			})
		}
	}
}

func TestNoAcknowledgementOutrunsItsSync(t *testing.T) {
	inAmbush(t, three, func(t *testing.T, a *ambush) {
		l := a.Prefer(a.Nodes[0], rig.Shard)
		last := statusOf(a.Nodes[0], rig.Shard).LastIndex
		a.want[string(cellKey(1))] = "acknowledged"
		a.strike(func() { l.Propose(append(cellKey(1), "acknowledged"...), func(any, error) {}) },
			func(m *pb.Message) bool { return is(m, raftpb.MsgAppResp) && m.Index > last })
		a.goOn(rig.Shard, 2)
	})
}

// The leader's appends do not wait. It loses an entry that may reach the followers, and must write no other in its place.
func TestLeaderThatLosesWhatItSentLeadsThatTermNoMore(t *testing.T) {
	inAmbush(t, three, func(t *testing.T, a *ambush) {
		leader := a.Nodes[0]
		l := a.Prefer(leader, rig.Shard)
		before := statusOf(leader, rig.Shard)
		a.strike(func() { l.Propose(append(cellKey(1), "in doubt"...), func(any, error) {}) },
			func(m *pb.Message) bool { return len(m.Entries) > 0 })
		if statusOf(leader, rig.Shard).LastIndex != before.LastIndex {
			t.Fatal("the entry was synced")
		}
		if a.goOn(rig.Shard, 1); statusOf(leader, rig.Shard).Term == before.Term {
			t.Error("it leads the same term again")
		}
	})
}

// A replica that is open may acknowledge all that it has, with no further sync.
func TestSnapshotIsSyncedBeforeItsReplicaOpens(t *testing.T) {
	for name, size := range map[string]int{"batch": 1 << 10, "tables": 128 << 10} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, rig.Config{Nodes: 4, Replicas: 3, StoreMemory: 256 << 20}, func(t *testing.T, w *world) {
				l, newcomer := w.Prefer(w.Nodes[0], rig.Shard), w.Nodes[3]
				w.fill(l, 32, size)
				newcomer.DelaySyncs(slowSync)
				l.Reshape(rig.IDs(w.Nodes...))
				w.Await("the snapshot", func() bool { return len(newcomer.Store.Replicas()) > 0 })
				newcomer.Crash()
				newcomer.DelaySyncs(0)
				if newcomer.Restart(); len(w.rows(newcomer)) != len(w.want) {
					t.Error("the snapshot is gone")
				}
			})
		})
	}
}

// Two changes that both look undecided would let a replica count voters whose majority meets none of the present ones.
func TestChangeOfVotersIsSavedWithTheCommitOfTheLast(t *testing.T) {
	const follower = 2 // in Raft
	var held atomic.Bool
	tuned := 0
	config := rig.Config{Nodes: 5, Replicas: 5, Tune: func(c *replication.Config) {
		if tuned++; tuned == follower {
			c.Actors = lateApplier{held: &held} // or its applied rows would show the commit
		}
	}}
	inAmbush(t, config, func(t *testing.T, a *ambush) {
		l, stay := a.Prefer(a.Nodes[0], rig.Shard), rig.IDs(a.Nodes[:3]...)
		held.Store(true)
		defer held.Store(false)
		a.set(l, 1, []byte("in the way"))
		time.Sleep(time.Second)
		first := statusOf(a.Nodes[0], rig.Shard).LastIndex + 1
		victim := a.strike(func() {
			l.Reshape(stay)
			a.Await("the first change", func() bool { return len(l.Descriptor().Replicas) < 5 })
			l.Reshape(stay)
		}, func(m *pb.Message) bool {
			acknowledgesSecond := is(m, raftpb.MsgAppResp) && m.From == follower && m.Index > first
			if acknowledgesSecond {
				held.Store(false) // so that the node can stop
			}
			return acknowledgesSecond
		})
		if st := statusOf(victim, rig.Shard); st.Commit < first {
			t.Errorf("it has the changes %d and %d, and knows of commits only up to %d", first, st.LastIndex, st.Commit)
		}
	})
}

func TestNothingThatANewHalfSaysOutrunsItsSplit(t *testing.T) {
	for _, kind := range []raftpb.MessageType{raftpb.MsgPreVote, raftpb.MsgVote, raftpb.MsgVoteResp, raftpb.MsgAppResp} {
		t.Run(kind.String(), func(t *testing.T) {
			inAmbush(t, three, func(t *testing.T, a *ambush) {
				const upper, middle = rig.Shard + 1, ident.Slices / 2
				l := a.Prefer(a.Nodes[0], rig.Shard)
				a.set(l, middle, []byte("before"))
				a.strike(func() { go l.Split(t.Context(), middle, upper) },
					func(m *pb.Message) bool { return is(m, kind) && ident.Shard(m.Shard) == upper })
				a.goOn(upper, middle+1)
			})
		})
	}
}

func TestNoAnswerToARecallOutrunsItsSync(t *testing.T) {
	inWorld(t, three, func(t *testing.T, w *world) {
		leader, rebooted := w.Nodes[0], w.Nodes[2]
		l := w.Prefer(leader, rig.Shard)
		rebooted.Crash()
		w.Nodes[1].DelaySyncs(time.Second)
		leader.DelaySyncs(time.Second)
		l.Propose(append(cellKey(1), "unsynced"...), func(any, error) {})
		last := statusOf(leader, rig.Shard).LastIndex
		rebooted.Reboot()
		w.Await("the recall to end", func() bool { return len(rebooted.Store.Unsure()) == 0 })
		leader.Crash()
		leader.DelaySyncs(0)
		leader.Restart()
		if got := statusOf(leader, rig.Shard).LastIndex; got < last {
			t.Errorf("it answered for entry %d, and came back with %d", last, got)
		}
	})
}

// A forced recovery keeps the survivor with the longest log, and gives the others up.
func TestBugSurveyCountsUnsyncedEntries(t *testing.T) {
	inWorld(t, three, func(t *testing.T, w *world) {
		survivor := w.Nodes[0]
		l := w.Prefer(survivor, rig.Shard)
		survivor.DelaySyncs(time.Second)
		w.set(l, 1, []byte("synced by the other two"))
		held, _, err := survivor.Store.Holdings()
		w.Must(err)
		survivor.Crash()
		survivor.DelaySyncs(0)
		survivor.Restart()
		if got := statusOf(survivor, rig.Shard).LastIndex; got < held[0].LastIndex {
			t.Errorf("it offered a log up to entry %d, and came back with %d", held[0].LastIndex, got)
		}
	})
}
