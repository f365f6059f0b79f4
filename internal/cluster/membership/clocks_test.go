package membership

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/test/memnet"
)

// steppable gives each node a wall clock that the test can set off, in the order of their start.
func steppable(steps []atomic.Int64) func(*Config) {
	next := 0
	return func(c *Config) {
		step := &steps[next]
		next++
		c.Env.Now = func() time.Time { return time.Now().Add(time.Duration(step.Load())) }
	}
}

// onMachines says where each node runs.
func (c *cluster) onMachines(machines ...string) {
	for i, machine := range machines {
		c.roster[i].Machine = machine
	}
	for _, n := range c.nodes {
		n.SetRoster(c.roster, 0)
	}
	time.Sleep(5 * time.Second)
}

// tellTime reports whether each node's time is that far from the true one, and never further ahead.
func (g group) tellTime(off time.Duration) func() bool {
	return func() bool {
		for _, n := range g {
			now, reached := n.Time()
			if want := time.Now().Add(off); now.After(want) || reached.After(now) || want.Sub(reached) > 50*time.Millisecond {
				return false
			}
		}
		return true
	}
}

func TestOneWrongClockIsOutvotedAtOnce(t *testing.T) {
	for _, size := range []int{3, 4, 12} {
		for _, step := range []time.Duration{24 * time.Hour, -24 * time.Hour, time.Second, -time.Second} {
			steps := make([]atomic.Int64, size)
			settled(t, size, func(c *cluster) {
				steps[0].Store(int64(step))
				c.throughout(5*time.Second, "all tell the true time", c.nodes.tellTime(0))
				c.kill(c.nodes[size-1])
				c.throughout(10*time.Second, "and go on when a right clock has died", c.nodes[:size-1].tellTime(0))
			}, steppable(steps))
		}
	}
}

func TestClocksThatAllStepAreFollowed(t *testing.T) {
	steps := make([]atomic.Int64, 5)
	settled(t, 5, func(c *cluster) {
		c.kill(c.nodes[3:]...)
		for i := range steps {
			steps[i].Store(int64(time.Hour))
		}
		c.within(5*time.Second, "all tell the new time", c.nodes[:3].tellTime(time.Hour))
	}, steppable(steps))
}

func TestAMachineHasOneVoteOnTheTime(t *testing.T) {
	steps := make([]atomic.Int64, 5)
	machines, next := []string{"large", "large", "large", "second", "third"}, 0
	settled(t, 5, func(c *cluster) {
		c.onMachines(machines...)
		for i := range 3 {
			steps[i].Store(int64(time.Hour))
		}
		c.throughout(5*time.Second, "all tell the true time", c.nodes.tellTime(0))
	}, steppable(steps), func(c *Config) { c.Self.Machine, next = machines[next], next+1 })
}

func TestOfTwoClocksTheEarlierHasBeenReached(t *testing.T) {
	steps := make([]atomic.Int64, 2)
	settled(t, 2, func(c *cluster) {
		steps[0].Store(int64(time.Hour))
		time.Sleep(2 * time.Second)
		for i, n := range c.nodes {
			now, reached := n.Time()
			if own := time.Now().Add(time.Duration(steps[i].Load())); !now.Equal(own) || time.Since(reached) < 0 || time.Since(reached) > 50*time.Millisecond {
				t.Errorf("node %d tells %v and has reached %v, at %v", i, now, reached, time.Now())
			}
		}
	}, steppable(steps))
}

// Of two clocks, one that falls behind holds nothing up. Nor is the other believed on that account.
func TestTwoClocksGoOnFromWhatWasReached(t *testing.T) {
	steps := make([]atomic.Int64, 2)
	settled(t, 2, func(c *cluster) {
		reachedNow := func() bool {
			return !slices.ContainsFunc(c.nodes, func(n *node) bool {
				_, reached := n.Time()
				return time.Since(reached) < 0 || time.Since(reached) > 200*time.Millisecond
			})
		}
		steps[0].Store(int64(-24 * time.Hour))
		c.throughout(time.Minute, "beside a clock that is behind, the true time is reached", reachedNow)
		steps[1].Store(int64(24 * time.Hour))
		c.throughout(time.Minute, "and when the other is ahead", reachedNow)
		steps[0].Store(int64(-time.Hour))
		steps[1].Store(int64(-time.Hour))
		c.within(5*time.Second, "clocks that agree are followed, even back", c.nodes.tellTime(-time.Hour))
	}, steppable(steps))
}

// A clock that runs fast, or that a daemon is slewing to a wrong time, takes the monotonic clock with it. Here that
// is the test's own, and so the true time is the one that falls back. It has never gone backwards, and must be waited for.
func TestOfTwoClocksOneThatRunsFastIsNotFollowed(t *testing.T) {
	steps := make([]atomic.Int64, 2)
	settled(t, 2, func(c *cluster) {
		for range 6000 {
			time.Sleep(100 * time.Millisecond)
			steps[0].Add(int64(-5 * time.Millisecond))
		}
		_, reached := c.nodes[1].Time()
		if early := time.Until(reached) - time.Duration(steps[0].Load()); early > 100*time.Millisecond {
			t.Errorf("after ten minutes, timers fire %v early", early)
		}
	}, steppable(steps))
}

// A slow answer cannot show that our clock is ahead. When a prompt one does, the peer's clock has not gone backwards.
func TestSlowAnswerDoesNotKeepTimersEarly(t *testing.T) {
	steps := make([]atomic.Int64, 2)
	settled(t, 2, func(c *cluster) {
		steps[0].Store(int64(3 * time.Second))
		c.net.Degrade([]string{c.nodes[0].ip}, []string{c.nodes[1].ip}, memnet.Conditions{Delay: 3200 * time.Millisecond})
		time.Sleep(time.Second)
		steps[1].Store(int64(20 * time.Millisecond)) // clocks drift, so earlier answers do not count for ever
		time.Sleep(4 * time.Second)
		c.net.Heal()
		time.Sleep(time.Minute)
		if _, reached := c.nodes[0].Time(); time.Until(reached) > 100*time.Millisecond {
			t.Errorf("a minute later, timers fire %v early", time.Until(reached))
		}
	}, steppable(steps))
}

// Of two clocks, ours is 3 s ahead. An answer that takes longer than that cannot show it.
func TestBugSlowAnswerHidesClockError(t *testing.T) {
	steps := make([]atomic.Int64, 2)
	settled(t, 2, func(c *cluster) {
		steps[0].Store(int64(3 * time.Second))
		c.net.Degrade([]string{c.nodes[0].ip}, []string{c.nodes[1].ip}, memnet.Conditions{Delay: 3200 * time.Millisecond})
		time.Sleep(time.Second)
		steps[1].Store(int64(20 * time.Millisecond)) // clocks drift, so earlier answers do not count for ever
		var early time.Duration
		for range 100 {
			time.Sleep(100 * time.Millisecond)
			_, reached := c.nodes[0].Time()
			early = max(early, time.Until(reached))
		}
		if early > 100*time.Millisecond {
			t.Errorf("while answers are slow, timers fire %v early", early)
		}
	}, steppable(steps))
}

// earliest watches a node for a while, and returns by how much its timers could be early at worst.
func (n *node) earliest(d time.Duration) time.Duration {
	early := -time.Hour
	for range d / pollEvery {
		time.Sleep(pollEvery)
		if _, reached := n.Time(); n.InMajority() {
			early = max(early, time.Until(reached))
		}
	}
	return early
}

// slowFrom delays all that one node sends to the others.
func (c *cluster) slowFrom(n *node, others group, delay time.Duration) {
	c.net.Degrade([]string{n.ip}, others.ips(), memnet.Conditions{Delay: delay})
}

// More clocks do not help by themselves, if each answer seems to agree.
func TestSlowAnswersOfManyHideNoClockError(t *testing.T) {
	for _, size := range []int{3, 4, 9} {
		steps := make([]atomic.Int64, size)
		settled(t, size, func(c *cluster) {
			steps[0].Store(int64(3 * time.Second))
			c.slowFrom(c.nodes[0], c.nodes[1:], 3200*time.Millisecond)
			time.Sleep(time.Second)
			for i := 1; i < size; i++ {
				steps[i].Store(int64(20 * time.Millisecond))
			}
			if early := c.nodes[0].earliest(20 * time.Second); early > 20*time.Millisecond || early < -time.Second {
				t.Errorf("of %d clocks, timers fire %v early", size, early)
			}
		}, steppable(steps))
	}
}

// A peer that is ahead, and whose answers are slow, must not get a second vote by its median.
func TestMedianOfSlowAnswersOutvotesNoRightClock(t *testing.T) {
	var w wallClocks
	const at, wall, second = instant(1 << 60), int64(1 << 50), int64(time.Second)
	synctest.Test(t, func(t *testing.T) {
		m := &Membership{clock: clock{started: time.Now(), origin: at, slept: func() time.Duration { return 0 }}}
		m.cfg.Env.Now = func() time.Time { return time.Unix(0, wall+3*second) }
		for _, machine := range []string{"ours", "dead"} {
			m.wallClocks.note(machine, wall, 0, at.add(-3200*time.Millisecond), at)
		}
		told, median := m.tellWallClock()
		w.note("ahead", told, median, at, at)
	})
	if lower, _ := w.middle(reading.floorVote, wall, at, at); lower > wall {
		t.Errorf("timers fire %v early", time.Duration(lower-wall))
	}
}

// Our clock runs fast, and takes with it what we know from prompt answers. Slow ones never contradict that.
func TestSlowAnswersHideNoClockThatRunsFast(t *testing.T) {
	steps := make([]atomic.Int64, 2)
	settled(t, 2, func(c *cluster) {
		c.slowFrom(c.nodes[0], c.nodes[1:], 3*time.Second)
		for range 500 {
			time.Sleep(100 * time.Millisecond)
			steps[1].Add(int64(-5 * time.Millisecond))
		}
		_, reached := c.nodes[0].Time()
		if early := time.Until(reached) - time.Duration(steps[1].Load()); early > 100*time.Millisecond {
			t.Errorf("timers fire %v early", early)
		}
	}, steppable(steps))
}

// Between sound clocks, timers are late by an answer's way and no more, and turns have the node's own time.
func TestWhatSlowAnswersCostSoundClocks(t *testing.T) {
	for _, delay := range []time.Duration{time.Millisecond, 40 * time.Millisecond, 1500 * time.Millisecond} {
		settled(t, 3, func(c *cluster) {
			c.net.SetConditions(memnet.Conditions{Delay: delay})
			c.throughout(20*time.Second, fmt.Sprint("timers are at most ", delay, " late"), func() bool {
				n := c.nodes[0]
				now, reached := n.Time()
				return time.Since(now) == 0 && time.Since(n.TimerTime()) == 0 && time.Since(reached) <= delay+time.Millisecond
			})
		})
	}
}

// A machine with a wrong clock starts many nodes. They can give each other a lease before any has heard another machine's time.
func TestTimersWaitToHearAnotherMachine(t *testing.T) {
	const size = 12
	for _, otherIsDead := range []bool{false, true} {
		simulate(t, 0, func(c *cluster) {
			for i := range size {
				c.roster = append(c.roster, Seat{ID: ident.Node(i + 1), Addr: addrOf(i), Machine: "large"})
			}
			c.roster[size-1].Machine = "small"
			for i, s := range c.roster {
				if s.Machine == "small" && otherIsDead {
					continue
				}
				c.nodes = append(c.nodes, c.start(i, s.ID, func(cfg *Config) {
					if cfg.Self.Machine = s.Machine; s.Machine == "large" && !otherIsDead {
						cfg.Env.Now = func() time.Time { return time.Now().Add(24 * time.Hour) }
					}
				}))
			}
			c.nodes.setRoster(c.roster)
			c.throughout(8*time.Second, "no timer is early", func() bool {
				return c.nodes.every(func(n *node) bool {
					_, reached := n.Time()
					return !n.InMajority() || time.Until(reached) <= 0
				})
			})
			c.throughout(5*time.Second, "and none is late", func() bool {
				return c.nodes.every(func(n *node) bool {
					_, reached := n.Time()
					return n.InMajority() && time.Since(reached).Abs() < 50*time.Millisecond
				})
			})
		})
	}
}
