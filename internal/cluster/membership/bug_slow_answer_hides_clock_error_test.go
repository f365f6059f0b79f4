package membership

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/test/memnet"
)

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
