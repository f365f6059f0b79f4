package replication_test

import (
	"bytes"
	"context"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/test/memnet"
	"github.com/keelhaul/keelhaul/test/rig"
)

// Of five replicas, only one has heard a candidate, and votes for it. That voter's disk goes back, and it
// recalls from the three that know nothing of the election. It then helps the old leader to commit a write.
// The candidate, which stood still meanwhile, must not win with the vote that was lost.
func TestBugLostVoteCounts(t *testing.T) {
	var (
		benched bench
		gagged  gags
	)
	inWorld(t, gagged.on(benched.rig(5, 5, 0)), func(t *testing.T, w *world) {
		leader, candidate, voter, late, other := w.Nodes[0], w.Nodes[1], w.Nodes[2], w.Nodes[3], w.Nodes[4]
		w.set(w.Prefer(leader, rig.Shard), 1, []byte("on all"))
		w.converge(w.Nodes...)
		before := copyOfDisk(voter)

		gagged.add(candidate, leader, other)
		w.Net.Degrade(ips(candidate), ips(late), memnet.Conditions{Delay: 700 * time.Millisecond})
		leader.Store.HandOver(rig.Shard, candidate.ID)
		time.Sleep(20 * time.Millisecond)
		benched.node.Store(uint64(candidate.ID))
		gagged.add(candidate, voter)
		voter.Crash()
		voter.FS = before
		voter.Reboot()

		time.Sleep(500 * time.Millisecond)
		gagged.add(late, leader)
		elected := false
		for range 300 {
			time.Sleep(10 * time.Millisecond)
			elected = elected || candidate.Store.Replicas()[0].Leader == candidate.ID
		}
		_, l := w.Leader(rig.Shard, leader)
		w.set(l, 2, []byte("with the voter's help"))
		if elected {
			t.Fatal("the old leader committed a write after another was elected")
		}
	})
}

// trySet is set for a write that may have to wait.
func (w *world) trySet(l *replication.Lead, s ident.Slice, value []byte) {
	ctx, cancel := context.WithTimeout(w.t.Context(), time.Second)
	defer cancel()
	if _, err := l.Commit(ctx, append(cellKey(s), value...)); err == nil {
		w.want[string(cellKey(s))] = string(value)
	}
}

// lostNothing checks that whoever leads, if any does, has every write that was acknowledged.
func (w *world) lostNothing() {
	w.t.Helper()
	time.Sleep(10 * time.Second)
	for _, n := range w.Nodes {
		for key, value := range w.want {
			if n.Lead(rig.Shard) != nil && w.rows(n)[key] != value {
				w.t.Fatalf("%s leads without the acknowledged write %.20q", n.IP, value)
			}
		}
	}
}

// gags lose one node's Raft messages to another. Unlike a cut, they leave the other direction open.
type gags struct{ pairs sync.Map }

func (g *gags) on(c rig.Config) rig.Config {
	tune := c.Tune
	c.Tune = func(c *replication.Config) {
		if tune != nil {
			tune(c)
		}
		self := c.Disk.Node()
		c.MayPost = func(to ident.Node) bool {
			_, gagged := g.pairs.Load([2]ident.Node{self, to})
			return !gagged
		}
	}
	return c
}

func (g *gags) add(from *rig.Node, to ...*rig.Node) {
	for _, n := range to {
		g.pairs.Store([2]ident.Node{from.ID, n.ID}, true)
	}
}

// A learner's promotion commits, and the next write reaches only the newcomer. The leader's disk
// then goes back, before the newcomer has heard of either commit.
func TestBugOldDiskBesideANewVoter(t *testing.T) {
	for name, size := range map[string]int{"pushed": 10, "fetched": 2 << 20} {
		t.Run(name, func(t *testing.T) {
			var gagged gags
			inWorld(t, gagged.on(rig.Config{Nodes: 3, Replicas: 2}), func(t *testing.T, w *world) {
				leader, elder, newcomer := w.Nodes[0], w.Nodes[1], w.Nodes[2]
				l := w.Prefer(leader, rig.Shard)
				l.Reshape(rig.IDs(w.Nodes...))
				time.Sleep(5 * time.Second)
				before := copyOfDisk(leader)
				w.Net.Degrade(ips(elder), ips(leader), memnet.Conditions{Delay: 50 * time.Millisecond})
				l.Reshape(rig.IDs(w.Nodes...))
				time.Sleep(5 * time.Millisecond)
				gagged.add(leader, elder)
				time.AfterFunc(30*time.Millisecond, func() { gagged.add(leader, newcomer) })
				w.trySet(l, 1, bytes.Repeat([]byte("x"), size))
				w.goBack(leader, before, &gagged)
				w.lostNothing()
			})
		})
	}
}

// The same, but the newcomer gets the write along with the news of its promotion. It has synced
// the write and applied nothing when all lose power.
func TestNewVoterRemembersThatItVotes(t *testing.T) {
	var gagged gags
	inWorld(t, gagged.on(dawdlerOn(2, rig.Config{Nodes: 3, Replicas: 2})), func(t *testing.T, w *world) {
		leader, elder, newcomer := w.Nodes[0], w.Nodes[1], w.Nodes[2]
		l := w.Prefer(leader, rig.Shard)
		l.Reshape(rig.IDs(w.Nodes...))
		time.Sleep(5 * time.Second)
		w.set(l, 2, []byte("slow"))
		before := copyOfDisk(leader)
		w.Net.Degrade(ips(elder), ips(leader), memnet.Conditions{Delay: 50 * time.Millisecond})
		l.Reshape(rig.IDs(w.Nodes...))
		time.Sleep(5 * time.Millisecond)
		gagged.add(leader, elder)
		w.trySet(l, 1, []byte("on the leader and the newcomer"))
		newcomer.Crash()
		newcomer.Reboot()
		w.goBack(leader, before, &gagged)
		w.lostNothing()
	})
}

func (w *world) goBack(n *rig.Node, to *vfs.MemFS, gagged *gags) {
	n.Crash()
	n.FS = to
	w.Net.Heal()
	gagged.pairs.Clear()
	n.Reboot()
}

// dawdler takes a second over the value "slow".
type dawdler struct{ cells }

func (m dawdler) Apply(tx *replication.Tx, command []byte) (any, error) {
	if bytes.HasSuffix(command, []byte("slow")) {
		time.Sleep(time.Second)
	}
	return m.cells.Apply(tx, command)
}

// dawdlerOn gives one node that machine, until it restarts.
func dawdlerOn(node int, c rig.Config) rig.Config {
	starts := 0
	c.Tune = func(c *replication.Config) {
		if starts++; starts == node+1 {
			c.Actors = dawdler{}
		}
	}
	return c
}

// A voter hears that its removal is committed, and so can lead no more. A write from just before or just
// after is on that voter and on the leader, whose disk then goes back.
func TestBugOldDiskBesideARemovedVoter(t *testing.T) {
	for name, after := range map[string]bool{"before": false, "after": true} {
		t.Run(name, func(t *testing.T) {
			var gagged gags
			inWorld(t, gagged.on(dawdlerOn(0, three)), func(t *testing.T, w *world) {
				leader, leaving, laggard := w.Nodes[0], w.Nodes[1], w.Nodes[2]
				l := w.Prefer(leader, rig.Shard)
				time.Sleep(time.Second)
				before := copyOfDisk(leader)
				if !after {
					gagged.add(leader, laggard)
				}
				w.Net.Degrade(ips(leaving), ips(leader), memnet.Conditions{Delay: 20 * time.Millisecond})
				l.Propose(append(cellKey(1), "slow"...), func(any, error) {})
				l.Reshape(rig.IDs(leader, laggard))
				time.Sleep(10 * time.Millisecond)
				gagged.add(leader, laggard)
				time.Sleep(600 * time.Millisecond)
				if w.want[string(cellKey(1))] = "slow"; after {
					time.AfterFunc(10*time.Millisecond, func() { gagged.add(leader, leaving) })
					w.trySet(l, 2, []byte("after the removal"))
				}
				time.Sleep(500 * time.Millisecond)
				w.goBack(leader, before, &gagged)
				w.lostNothing()
			})
		})
	}
}

// A new leader inherits a removal and a write after it, and commits both with the voter that is leaving.
// The one that stays has only the removal, and so will not name that voter in a recall.
func TestBugOldDiskAfterAnInheritedRemoval(t *testing.T) {
	var gagged gags
	inWorld(t, gagged.on(three), func(t *testing.T, w *world) {
		leader, leaving, laggard := w.Nodes[0], w.Nodes[1], w.Nodes[2]
		l := w.Prefer(leader, rig.Shard)
		time.Sleep(time.Second)
		before, value := copyOfDisk(leader), bytes.Repeat([]byte("x"), 64<<10)
		gagged.add(leader, leaving)
		gagged.add(laggard, leader, leaving)
		l.Reshape(rig.IDs(leader, laggard))
		time.Sleep(5 * time.Millisecond)
		gagged.add(leader, laggard)
		l.Propose(append(cellKey(1), value...), func(any, error) {})
		time.Sleep(50 * time.Millisecond)
		leader.Crash()
		gagged.pairs.Clear()
		w.Net.Degrade(ips(leader), ips(laggard), memnet.Conditions{Delay: 100 * time.Millisecond})
		leader.Restart()

		w.Await("the removal to reach the one that stays", func() bool { return laggard.Store.Replicas()[0].Generation == 2 })
		if leader.Lead(rig.Shard) != nil { // it answers from these rows
			w.want = w.rows(leader)
		}
		w.Isolate(leaving) // the two that stay ask only each other
		leader.Crash()
		leader.FS = before
		w.Net.Degrade(ips(leader), ips(laggard), memnet.LAN)
		gagged.pairs.Clear()
		leader.Reboot()
		w.lostNothing()
	})
}

// A learner loses its power as it is promoted, and then another voter goes for good. The shard needs
// the newcomer's vote, which needs an operator's word. Its own descriptor still calls it a learner.
func TestBugPromotedReplicaWaitsInSilence(t *testing.T) {
	inWorld(t, rig.Config{Nodes: 4, Replicas: 3}, func(t *testing.T, w *world) {
		gone, leader, other, newcomer := w.Nodes[0], w.Nodes[1], w.Nodes[2], w.Nodes[3]
		l := w.Prefer(leader, rig.Shard)
		l.Reshape(rig.IDs(w.Nodes...))
		time.Sleep(5 * time.Second)
		newcomer.Crash()
		l.Reshape(rig.IDs(w.Nodes...))
		w.set(l, 1, []byte("after the promotion"))
		gone.Crash()
		newcomer.Reboot()
		w.waitsFor(newcomer, rig.Shard, gone)

		newcomer.Store.Vouch()
		w.Leader(rig.Shard, leader, other, newcomer)
		w.converge(leader, other, newcomer)
	})
}
