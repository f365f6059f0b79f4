package replication_test

import (
	"fmt"
	"slices"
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

// A replica stands only for terms beyond the one on its disk. So a term is won once if, and only if,
// a leader that is killed at the moment of winning comes back in the term that it won.
func TestBugLeaderElectedTwiceInOneTerm(t *testing.T) {
	elections := map[string]func(w *world, shard ident.Shard) (candidate *rig.Node){
		"campaign": func(w *world, _ ident.Shard) *rig.Node {
			w.restartAll()
			return w.Nodes[0]
		},
		"hand-over": func(w *world, shard ident.Shard) *rig.Node {
			w.Nodes[0].Store.HandOver(shard, w.Nodes[1].ID)
			return w.Nodes[1]
		},
	}
	for group, shard := range map[string]ident.Shard{"shard": rig.Shard, "directory": ident.Directory} {
		for election, begin := range elections {
			for _, replicas := range []int{3, 5} {
				t.Run(fmt.Sprintf("%s in a %s of %d", election, group, replicas), func(t *testing.T) {
					inWorld(t, rig.Config{Nodes: replicas, Replicas: replicas, Directory: cells{}}, func(t *testing.T, w *world) {
						w.Prefer(w.Nodes[0], shard)
						time.Sleep(time.Second)
						candidate := begin(w, shard)
						candidate.DelaySyncs(150 * time.Millisecond) // the others elect it well within that
						w.Await("the candidate to win", func() bool { return statusOf(candidate, shard).Leader == candidate.ID })
						won := statusOf(candidate, shard).Term
						candidate.Crash()
						candidate.Restart()
						if term := statusOf(candidate, shard).Term; term < won {
							t.Errorf("it won term %d and came back in term %d, so it can win the same term again", won, term)
						}
					})
				})
			}
		}
	}
}

// An election now takes two syncs in a row. The candidate's own must not use up the voters' time.
func TestElectionEndsThoughEverySyncIsSlow(t *testing.T) {
	for _, sync := range []time.Duration{300 * time.Millisecond, 800 * time.Millisecond, 1800 * time.Millisecond} {
		for _, replicas := range []int{3, 5} {
			t.Run(fmt.Sprintf("%d replicas, %v", replicas, sync), func(t *testing.T) {
				inWorld(t, rig.Config{Nodes: replicas, Replicas: replicas}, func(t *testing.T, w *world) {
					w.Prefer(w.Nodes[0], rig.Shard)
					time.Sleep(time.Second)
					before := statusOf(w.Nodes[0], rig.Shard).Term
					for _, n := range w.Nodes[1:] {
						n.DelaySyncs(sync)
					}
					w.Nodes[0].Crash()
					began := time.Now()
					leader, _ := w.Leader(rig.Shard)
					t.Logf("the failover took %v", time.Since(began))
					if term := statusOf(leader, rig.Shard).Term; term != before+1 {
						t.Errorf("it took %d elections", term-before)
					}
				})
			})
		}
	}
}

func (w *world) restartAll() {
	for _, n := range w.Nodes {
		n.Crash()
	}
	for _, n := range w.Nodes {
		n.Restart()
	}
}

func statusOf(n *rig.Node, shard ident.Shard) replication.Status {
	all := n.Store.Replicas()
	return all[slices.IndexFunc(all, func(s replication.Status) bool { return s.Shard == shard })]
}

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
