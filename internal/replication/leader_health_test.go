package replication_test

import (
	"context"
	"fmt"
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

// A hand-over would stop the shard for several of the slow syncs, and leave its commits as slow as they were.
func TestSlowDiskKeepsItsShardWhileEveryQuorumNeedsIt(t *testing.T) {
	inWorld(t, three, func(t *testing.T, w *world) {
		lead := w.Prefer(w.Nodes[0], rig.Shard)
		w.Nodes[2].Crash()
		w.Nodes[0].DelaySyncs(300 * time.Millisecond)
		defer w.Nodes[0].DelaySyncs(0)
		defer w.keepProposing()()
		time.Sleep(3 * time.Second)
		w.Favour(w.Nodes[1])
		time.Sleep(10 * time.Second)
		if lead.Over() {
			t.Fatal("the leader gave the shard up")
		}
		w.Nodes[2].Restart()
		w.Leader(rig.Shard, w.Nodes[1])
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

// pausing holds up a node's ticks, since each asks whether the node is fit.
type pausing struct {
	replication.Advisor
	until *atomic.Int64
}

func (p pausing) Fit() bool {
	time.Sleep(time.Until(time.Unix(0, p.until.Load())))
	return true
}

// A leader runs for 30 ms between pauses. It says that it is starved, and each pause is shorter
// than its followers then bear. But it is longer than its callers do, so they must elect another.
func TestBugHostThatKeepsPausing(t *testing.T) { hostKeepsPausing(t, 0, 12*time.Second) }

// The followers begin to count at different times, so the first to give up is refused.
func TestHostThatKeepsPausingIsReplacedThoughOneFollowerNoticesLate(t *testing.T) {
	hostKeepsPausing(t, 2, 15*time.Second)
}

// hostKeepsPausing hides that many of the first pauses from one follower.
func hostKeepsPausing(t *testing.T, hidden int, within time.Duration) {
	for _, pause := range []time.Duration{1300 * time.Millisecond, 2500 * time.Millisecond} {
		t.Run(fmt.Sprint(pause), func(t *testing.T) {
			var until atomic.Int64
			var spared atomic.Uint64 // a follower that hears of no pause
			opened := 0
			config := rig.Config{Nodes: 3, Replicas: 3, Tune: func(c *replication.Config) {
				if opened++; opened == 1 {
					c.Advisor = pausing{c.Advisor, &until}
					c.MayPost = func(to ident.Node) bool { return uint64(to) == spared.Load() || time.Now().UnixNano() >= until.Load() }
				}
			}}
			inWorld(t, config, func(t *testing.T, w *world) {
				host := w.Nodes[0]
				w.Prefer(host, rig.Shard)
				defer w.keepProposing()()
				for range 10 { // so that it is starved from the start
					until.Store(time.Now().Add(200 * time.Millisecond).UnixNano())
					time.Sleep(230 * time.Millisecond)
				}
				keepPausing := func(d time.Duration) {
					for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(30 * time.Millisecond) {
						until.Store(time.Now().Add(pause).UnixNano())
						time.Sleep(pause)
					}
				}

				if hidden > 0 {
					spared.Store(uint64(w.Nodes[2].ID))
					time.AfterFunc(time.Duration(hidden)*pause, func() { spared.Store(0) })
				}
				keepPausing(within)
				successor := w.Nodes[1].Lead(rig.Shard)
				if successor == nil {
					successor = w.Nodes[2].Lead(rig.Shard)
				}
				if successor == nil {
					t.Fatal("the followers have not replaced a leader that keeps pausing")
				}
				if keepPausing(30 * time.Second); successor.Over() {
					t.Error("the shard moved again")
				}
				w.Leader(rig.Shard, host)
			})
		})
	}
}

// The leader's writes wait for its disk. Its followers commit its entries, and apply them.
func TestBugLeaderThatCannotApplyKeepsItsShard(t *testing.T) {
	var held atomic.Bool
	opened := 0
	inWorld(t, rig.Config{Nodes: 3, Replicas: 3, Tune: func(c *replication.Config) {
		if opened++; opened == 1 {
			c.Actors = lateApplier{held: &held}
		}
	}}, func(t *testing.T, w *world) {
		slow := w.Nodes[0]
		l := w.Prefer(slow, rig.Shard)
		held.Store(true)
		defer held.Store(false)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		if _, err := l.Commit(ctx, cellKey(1)); err != replication.ErrLeadOver {
			t.Fatalf("after 5 s the command has got %v", err)
		}
		_, successor := w.Leader(rig.Shard, w.Nodes[1:]...)
		w.set(successor, 2, []byte("served"))

		// With no work it looks as well as any, and must not have the shard straight back.
		held.Store(false)
		if time.Sleep(10 * time.Second); successor.Over() {
			t.Error("the shard has gone back at once")
		}
		time.Sleep(30 * time.Second)
		w.Leader(rig.Shard, slow)
	})
}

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
