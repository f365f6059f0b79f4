package membership

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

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
