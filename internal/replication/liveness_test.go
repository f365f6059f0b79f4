package replication_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/test/memnet"
	"github.com/keelhaul/keelhaul/test/rig"
)

// trusting is gossip that has noticed nothing yet.
type trusting struct{ replication.Advisor }

func (trusting) Willing(ident.Node) bool { return true }

func TestBusyLeaderIsMissedSoonerThanAQuietOne(t *testing.T) {
	const ms = time.Millisecond
	config := three
	config.Tune = func(c *replication.Config) { c.Advisor = trusting{c.Advisor} }
	for busy, want := range map[bool][2]time.Duration{true: {200 * ms, 260 * ms}, false: {1450 * ms, 1750 * ms}} {
		// If only one follower has the last entry, the other may stand first. That must cost no time.
		for lacking := range 3 {
			t.Run(fmt.Sprint("busy=", busy, ",lacking=", lacking), func(t *testing.T) {
				inWorld(t, config, func(t *testing.T, w *world) {
					l := w.Prefer(w.Nodes[0], rig.Shard)
					if busy {
						defer w.keepProposing()()
					}
					time.Sleep(2 * time.Second)
					if lacking != 0 {
						w.Net.Cut(ips(w.Nodes[0]), ips(w.Nodes[lacking]))
					}
					w.set(l, 1, []byte("its last word"))
					time.Sleep(10 * ms)
					w.Isolate(w.Nodes[0])
					cut := time.Now()
					w.Leader(rig.Shard, w.Nodes[1:]...)
					earliest := want[0]
					if lacking != 0 && !busy {
						earliest -= 500 * ms // that one last heard a beat
					}
					if took := time.Since(cut); took < earliest || took > want[1] {
						t.Errorf("it was replaced after %v, and should be within %v", took, want)
					}
				})
			})
		}
	}
}

// A node with time to spare waits for gossip, since the old leader may only have paused.
func TestPressedWinnerOfAFailoverYieldsBeforeGossipHasNoticed(t *testing.T) {
	for _, pressed := range []bool{true, false} {
		t.Run(fmt.Sprint("pressed=", pressed), func(t *testing.T) {
			config := three
			config.Tune = func(c *replication.Config) {
				c.Advisor = trusting{c.Advisor}
				if began := time.Now(); pressed {
					c.Env.Busy = func() time.Duration { return time.Since(began) }
				}
			}
			inWorld(t, config, func(t *testing.T, w *world) {
				first, second, third := w.Nodes[0], w.Nodes[1], w.Nodes[2]
				l := w.Prefer(first, rig.Shard)
				defer w.keepProposing()()
				time.Sleep(2 * time.Second)
				w.Net.Cut(ips(first), ips(second))
				w.set(l, 1, []byte("the second in line lacks this"))
				w.Isolate(first)
				w.Leader(rig.Shard, third)
				time.Sleep(1500 * time.Millisecond)
				if yielded := second.Lead(rig.Shard) != nil; yielded != pressed {
					t.Errorf("it has yielded to the second in line: %v", yielded)
				}
			})
		})
	}
}

// Each trouble lasts for two minutes, under a command every 20 ms. A failover and its hand-back are two elections.
func TestNoiseCausesNoStormOfFailovers(t *testing.T) {
	const ms, length = time.Millisecond, 2 * time.Minute
	config := three
	// A frozen process loses its dials here, and the trials of reach.go would move the shard for that.
	config.Tune = func(c *replication.Config) { c.TrialEvery = time.Hour }
	steady := func(c memnet.Conditions, victims int) func(*world, *rand.Rand) {
		return func(w *world, _ *rand.Rand) {
			w.Net.Degrade(ips(w.Nodes[:victims]...), ips(w.Nodes...), c)
			w.Net.Degrade(ips(w.Nodes...), ips(w.Nodes[:victims]...), c)
			time.Sleep(length)
		}
	}
	pause := func(w *world, n *rig.Node, d time.Duration) {
		w.Net.Freeze(n.IP)
		time.Sleep(d)
		w.Net.Thaw(n.IP)
	}
	upTo := func(r *rand.Rand, d time.Duration) time.Duration { return time.Duration(r.Int64N(int64(d))) }
	for name, c := range map[string]struct {
		most    uint64
		trouble func(*world, *rand.Rand) // is repeated
	}{
		"the leader is far": {0, steady(memnet.Conditions{Delay: 60 * ms}, 1)},
		"all are far":       {0, steady(memnet.Conditions{Delay: 60 * ms, Jitter: 20 * ms}, 3)},
		"1% is lost":        {0, steady(memnet.Conditions{Jitter: ms, Loss: 0.01}, 3)},
		// Some of these are hand-overs for late commits.
		"5% is lost": {8, steady(memnet.Conditions{Jitter: ms, Loss: 0.05}, 3)},
		"40% of the leader's time is stolen": {0, func(w *world, r *rand.Rand) {
			d := upTo(r, 120*ms)
			pause(w, w.Nodes[0], d)
			time.Sleep(3 * d / 2)
		}},
		"the leader keeps pausing": {4, func(w *world, _ *rand.Rand) {
			pause(w, w.Nodes[0], 400*ms)
			time.Sleep(4 * time.Second)
		}},
		"any node pauses": {8, func(w *world, r *rand.Rand) {
			pause(w, w.Nodes[r.IntN(3)], upTo(r, 600*ms))
			time.Sleep(time.Second)
		}},
		"the leader's links flap": {8, func(w *world, r *rand.Rand) {
			w.Isolate(w.Nodes[0])
			time.Sleep(upTo(r, 300*ms))
			w.Net.Heal()
			time.Sleep(time.Second + upTo(r, time.Second))
		}},
		"one link flaps": {0, func(w *world, r *rand.Rand) {
			w.Net.Cut(ips(w.Nodes[0]), ips(w.Nodes[1]))
			time.Sleep(upTo(r, time.Second))
			w.Net.Heal()
			time.Sleep(upTo(r, time.Second))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, config, func(t *testing.T, w *world) {
				w.Prefer(w.Nodes[0], rig.Shard)
				defer w.keepProposing()()
				time.Sleep(2 * time.Second)
				before, r := statusOf(w.Nodes[2], rig.Shard).Term, rand.New(rand.NewPCG(1, 2))
				for began := time.Now(); time.Since(began) < length; {
					c.trouble(w, r)
				}
				elections := statusOf(w.Nodes[2], rig.Shard).Term - before
				t.Logf("%s: %d elections", name, elections)
				if elections > c.most {
					t.Errorf("%d elections, and at most %d were expected", elections, c.most)
				}
			})
		})
	}
}
