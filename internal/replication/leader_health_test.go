package replication_test

import (
	"context"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/test/memnet"
	"github.com/keelhaul/keelhaul/test/rig"
)

// keepProposing gives whoever leads a command every 20 ms, until the returned function is called.
func (w *world) keepProposing() (stop func()) {
	ctx, cancel := context.WithCancel(w.t.Context())
	var proposer sync.WaitGroup
	proposer.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
			for _, n := range w.Nodes {
				if l := n.Lead(rig.Shard); l != nil {
					l.Propose(cellKey(1), func(any, error) {})
				}
			}
		}
	})
	return func() { cancel(); proposer.Wait() }
}

func ips(nodes ...*rig.Node) (ips []string) {
	for _, n := range nodes {
		ips = append(ips, n.IP)
	}
	return ips
}

// slowLink is too slow for a leader, and good enough for Raft and the transport.
var slowLink = memnet.Conditions{Delay: 600 * time.Millisecond}

func TestDegradedLeaderStandsBackUntilItsLinksAreWell(t *testing.T) {
	inWorld(t, three, func(t *testing.T, w *world) {
		degraded, others := w.Nodes[0], w.Nodes[1:]
		lead := w.Prefer(degraded, rig.Shard)
		defer w.keepProposing()()
		time.Sleep(10 * time.Second)
		w.Net.Degrade(ips(others...), ips(degraded), slowLink)
		time.Sleep(1500 * time.Millisecond)

		// The hand-over will wait for an answer that does not come. The followers still
		// hear their leader well, and would stay loyal for as long as it beat.
		w.Net.Degrade(ips(others...), ips(degraded), memnet.Conditions{Delay: 10 * time.Second})
		w.Await("the leader to step aside", lead.Over)
		start := time.Now()
		_, transferee := w.Leader(rig.Shard, others...)
		if took := time.Since(start); took > 2200*time.Millisecond {
			t.Errorf("the others had no leader for %v", took)
		}

		w.Net.Heal()
		w.Net.Degrade(ips(others...), ips(degraded), slowLink)
		time.Sleep(30 * time.Second)
		if transferee.Over() {
			t.Error("the shard moved again while the links were still bad")
		}
		w.Net.Heal()
		w.Leader(rig.Shard, degraded)
	})
}

// A lossy link backs up. The followers then hear their leader every moment, and ever later.
func TestFollowersGiveUpALeaderWhoseNewsIsStale(t *testing.T) {
	inWorld(t, three, func(t *testing.T, w *world) {
		degraded, others := w.Nodes[0], w.Nodes[1:]
		w.Prefer(degraded, rig.Shard)
		defer w.keepProposing()()
		time.Sleep(10 * time.Second)
		start := time.Now()
		for time.Since(start) < 2*time.Second {
			time.Sleep(50 * time.Millisecond)
			w.Net.Degrade(ips(degraded), ips(others...), memnet.Conditions{Delay: 8 * time.Since(start)})
		}
		w.Leader(rig.Shard, others...)
		if took := time.Since(start); took > 4*time.Second {
			t.Errorf("the others took %v to elect one of themselves", took)
		}
	})
}

func TestOneSlowFollowerMovesNothing(t *testing.T) {
	inWorld(t, three, func(t *testing.T, w *world) {
		lead := w.Prefer(w.Nodes[0], rig.Shard)
		defer w.keepProposing()()
		w.Net.Degrade(ips(w.Nodes[1]), ips(w.Nodes[0]), slowLink)
		time.Sleep(30 * time.Second)
		if lead.Over() {
			t.Error("the leader gave up a shard whose commits were prompt")
		}
	})
}

// Every quorum has a slow disk in it, whoever leads.
func TestFollowersWithSlowDisksAreNotHandedTheShard(t *testing.T) {
	inWorld(t, three, func(t *testing.T, w *world) {
		lead := w.Prefer(w.Nodes[0], rig.Shard)
		for _, n := range w.Nodes[1:] {
			n.DelaySyncs(600 * time.Millisecond)
			defer n.DelaySyncs(0)
		}
		defer w.keepProposing()()
		time.Sleep(10 * time.Second)
		if lead.Over() {
			t.Error("the leader gave the shard up")
		}
	})
}

// While it is being found or copied to, a replica answers but acknowledges nothing.
// It was away, not slow, and need not prove itself for ten seconds when it is back.
func TestReplicaThatWasAwayIsNotTakenForSlow(t *testing.T) {
	config := rig.Config{Nodes: 3, Replicas: 3, Tune: func(c *replication.Config) { c.LogBytes = 64 << 10 }}
	inWorld(t, config, func(t *testing.T, w *world) {
		preferred := w.Nodes[0]
		w.Prefer(preferred, rig.Shard)
		preferred.Crash()
		_, lead := w.Leader(rig.Shard, w.Nodes[1:]...)
		w.fill(lead, 64, 128<<10)
		time.Sleep(time.Second)
		w.Net.Degrade(ips(w.Nodes[1:]...), ips(preferred), memnet.Conditions{Delay: 250 * time.Millisecond}) // 1 MiB a second
		preferred.Restart()
		w.Await("a snapshot", func() bool { return snapshots(preferred) > 0 })
		w.Net.Heal()

		start := time.Now()
		w.Leader(rig.Shard, preferred)
		if took := time.Since(start); took > 2*time.Second {
			t.Errorf("it led again %v after it had caught up", took)
		}
	})
}

// Two nodes of five have slow links to the rest. A degraded leader draws its transferee by lot,
// so this tries many lots.
func TestShardIsNotHandedBackToALeaderThatWasDegraded(t *testing.T) {
	for draws := range 32 {
		for _, delay := range []time.Duration{450 * time.Millisecond, 900 * time.Millisecond} {
			t.Run(strconv.Itoa(draws)+"/"+delay.String(), func(t *testing.T) { degradeInTwos(t, draws, delay) })
		}
	}
}

// knowsOneTransferee is gossip that finds only one other node willing to lead.
type knowsOneTransferee struct {
	replication.Advisor
	transferee *atomic.Uint64
}

func (k knowsOneTransferee) Willing(n ident.Node) bool { return uint64(n) == k.transferee.Load() }

// The first slow node can hand over only to the second, so that every run comes to the second's choice.
func degradeInTwos(t *testing.T, draws int, delay time.Duration) {
	var transferee atomic.Uint64
	var firstNode sync.Once
	config := rig.Config{Nodes: 5, Replicas: 5, Tune: func(c *replication.Config) {
		firstNode.Do(func() { c.Advisor = knowsOneTransferee{c.Advisor, &transferee} })
	}}
	inWorld(t, config, func(t *testing.T, w *world) {
		slow, rest := w.Nodes[:2], w.Nodes[2:]
		transferee.Store(uint64(slow[1].ID))
		lead := w.Prefer(slow[0], rig.Shard)
		defer w.keepProposing()()
		time.Sleep(2 * time.Second)
		for range 4 * draws {
			slow[0].Env.Rand.Uint64()
			slow[1].Env.Rand.Uint64()
		}
		term := statusOf(slow[0], rig.Shard).Term
		far := memnet.Conditions{Delay: delay} // near enough to win an election
		w.Net.Degrade(ips(rest...), ips(slow...), far)
		w.Await("the leader to step aside", lead.Over)
		began := time.Now()
		leader, _ := w.Leader(rig.Shard, rest...)
		if elections := statusOf(leader, rig.Shard).Term - term; elections != 2 {
			t.Errorf("the shard left the two after %v, and %d elections", time.Since(began), elections)
		}
	})
}
