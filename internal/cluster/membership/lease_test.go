package membership

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/cluster/membership/membershippb"
	"github.com/keelhaul/keelhaul/test/memnet"
)

func TestOnlyTheMajorityKeepsTheLease(t *testing.T) {
	cuts := map[string]func(net *memnet.Net, small, large []string){
		"both ways":       (*memnet.Net).Cut,
		"minority mute":   (*memnet.Net).CutOneWay,
		"minority deaf":   func(net *memnet.Net, small, large []string) { net.CutOneWay(large, small) },
		"and packet loss": lossyCut,
	}
	for _, size := range []int{3, 5, 21} {
		for name, cut := range cuts {
			t.Run(fmt.Sprintf("%d nodes, %s", size, name), func(t *testing.T) {
				settled(t, size, func(c *cluster) {
					small, large := c.nodes[:size/2], c.nodes[size/2:]
					defer c.keepLease(large)()
					cut(c.net, small.ips(), large.ips())
					c.within(leaseTerm, "the minority stops", small.unleased)
					c.throughout(10*time.Second, "the minority stays stopped", small.unleased)
					c.net.Heal()
					c.within(time.Second, "the minority resumes", small.leased)
					c.within(5*time.Second, "the views merge", c.nodes.agreed)
				})
			})
		}
	}
}

func lossyCut(net *memnet.Net, small, large []string) {
	net.Degrade(large, large, memnet.Conditions{Jitter: 50 * time.Millisecond, Loss: 0.1, Repeat: 0.1})
	net.Cut(small, large)
}

func TestHalfIsNoMajority(t *testing.T) {
	settled(t, 4, func(c *cluster) {
		c.net.Cut(c.nodes[:2].ips(), c.nodes[2:].ips())
		c.within(leaseTerm, "both halves stop", c.nodes.unleased)
	})
}

func TestContactThroughOthersCounts(t *testing.T) {
	settled(t, 5, func(c *cluster) {
		defer c.keepLease(c.nodes)()
		c.net.Cut(c.nodes[:1].ips(), c.nodes[2:].ips()) // node 0 reaches only node 1
		time.Sleep(time.Minute)
	})
}

func TestALoneNodeIsItsOwnMajority(t *testing.T) {
	simulate(t, 1, func(c *cluster) {
		c.throughout(time.Minute, "it holds the lease", c.nodes.leased)
		c.nodes[0].Close()
		c.within(0, "Close gives the lease up", c.nodes.unleased)
	})
}

func TestPacketsFromBeforeAPauseGrantNothing(t *testing.T) {
	settled(t, 3, func(c *cluster) {
		paused, rest := c.nodes[:1], c.nodes[1:]
		defer c.keepLease(rest)()
		// Slow links make sure that answers are on their way when the pause begins.
		c.net.Degrade(rest.ips(), paused.ips(), memnet.Conditions{Delay: 300 * time.Millisecond})
		time.Sleep(time.Second)
		c.net.Freeze(paused[0].ip)
		time.Sleep(leaseTerm)
		c.net.Cut(paused.ips(), rest.ips())
		c.net.Thaw(paused[0].ip)
		c.throughout(5*time.Second, "its backlog grants the node nothing", paused.unleased)
		c.net.Heal()
		c.within(time.Second, "fresh packets do", paused.leased)
	})
}

func TestALateAnswerCountsFromItsQuestion(t *testing.T) {
	settled(t, 3, func(c *cluster) {
		n, alone := c.nodes[0], c.nodes[:1]
		answer := func(asked instant) {
			packet, _ := (&membershippb.Beat{From: uint64(c.nodes[1].id), Addr: addrOf(1), Echo: uint64(asked)}).MarshalVT()
			n.receive(packet)
		}
		c.kill(c.nodes[1:]...)
		time.Sleep(time.Minute)

		answer(n.clock.now().add(time.Second))
		answer(c.nodes[1].clock.now())
		answer(n.clock.now().add(-leaseTerm))
		c.within(0, "answers to no recent question of ours grant nothing", alone.unleased)

		answer(n.clock.now().add(time.Second - leaseTerm))
		c.within(0, "a late answer grants the lease", alone.leased)
		c.within(time.Second, "but only what is left of it", alone.unleased)
	})
}

func TestChangedFollowsTheLease(t *testing.T) {
	// A lie that never changes keeps the view from being the cause.
	blind := func(cfg *Config) { cfg.Lie = func([]Member) []Member { return nil } }
	simulate(t, 3, func(c *cluster) {
		n := c.nodes[0]
		await := func(want bool) {
			for changed := n.Changed(); n.InMajority() != want; changed = n.Changed() {
				select {
				case <-changed:
				case <-time.After(leaseTerm + beatInterval):
					c.t.Fatalf("no signal that InMajority is %v", want)
				}
			}
		}
		await(true)
		c.net.Cut(c.nodes[:1].ips(), c.nodes[1:].ips())
		await(false)
		c.net.Heal()
		await(true)
	}, blind)
}

func TestARosterChangeKeepsTheLease(t *testing.T) {
	settled(t, 3, func(c *cluster) {
		defer c.keepLease(c.nodes)()
		// The cluster triples, so that the founders are no majority any more.
		grown, newcomers := slices.Clone(c.roster), group{}
		for host := 3; host < 9; host++ {
			newcomers = append(newcomers, c.start(host, ident.Node(host)))
			grown = append(grown, Seat{ID: ident.Node(host), Addr: addrOf(host)})
		}
		c.throughout(time.Second, "nodes without a seat have no lease", newcomers.unleased)
		for _, n := range c.all { // and the news is slow
			n.SetRoster(grown, 0)
			time.Sleep(2 * time.Second)
			c.within(0, "a node has the lease once it has a seat", n.InMajority)
		}
	})
}

func TestANewIdentityInheritsNoContact(t *testing.T) {
	settled(t, 5, func(c *cluster) {
		// To node 0, three seats have gone to nodes that it never hears. The others
		// go on reporting fresh contact with the seats' last holders.
		roster := slices.Clone(c.roster)
		for i := 2; i < 5; i++ {
			roster[i].ID = ident.Node(100 + i)
		}
		c.nodes[0].SetRoster(roster, 0)
		c.within(leaseTerm, "the lease runs out", c.nodes[:1].unleased)
		c.throughout(10*time.Second, "and stays out", c.nodes[:1].unleased)
	})
}

func TestLosingTheSeatEndsTheLease(t *testing.T) {
	settled(t, 3, func(c *cluster) {
		defer c.keepLease(c.nodes[1:])()
		c.roster[0] = Seat{}
		c.nodes.setRoster(c.roster)
		c.throughout(10*time.Second, "the removed node has no lease", c.nodes[:1].unleased)
	})
}

func TestNoLeaseIgnoresCuts(t *testing.T) {
	settled(t, 3, func(c *cluster) {
		c.kill(c.nodes[1:]...)
		c.throughout(time.Minute, "the last node carries on", c.nodes[:1].leased)
	}, func(cfg *Config) { cfg.NoLease = true })
}

// FuzzBeat feeds a node packets that cannot echo its clock, except by guessing 61 bits.
func FuzzBeat(f *testing.F) {
	for _, b := range []*membershippb.Beat{
		{From: 2, Addr: addrOf(1), Clock: 7},
		{From: 2, Addr: addrOf(1), Clock: 7, Echo: 9, Ages: []byte{0, 0, 0, 0}, Rows: []uint32{1, 2}},
		{From: 2, Addr: "[::1]:1", Cluster: 5, Echo: 1 << 63},
	} {
		packet, _ := b.MarshalVT()
		f.Add(packet)
	}
	f.Fuzz(func(t *testing.T, packet []byte) {
		simulate(t, 1, func(c *cluster) {
			n := c.start(1, 1)
			n.SetRoster([]Seat{{ID: 1, Addr: addrOf(1)}, {ID: 2, Addr: addrOf(2)}, {ID: 3, Addr: addrOf(3)}}, 0)
			n.receive(packet)
			if n.InMajority() {
				c.t.Error("a forged packet granted the lease")
			}
		})
	})
}

func TestAProvisionalSeatMakesNoMajority(t *testing.T) {
	settled(t, 3, func(c *cluster) {
		c.roster[1].Provisional = true
		c.nodes.setRoster(c.roster)
		c.throughout(2*leaseTerm, "all hold the lease", c.nodes.leased)
		c.net.Cut(c.nodes[:2].ips(), c.nodes[2:].ips())
		c.within(leaseTerm, "none does", c.nodes.unleased)
	})
}

func TestALapseThatNobodySawEndsTheLeasesSpell(t *testing.T) {
	var slept atomic.Int64
	settled(t, 1, func(c *cluster) {
		n := c.nodes[0]
		spell := n.LeaseSpell()
		c.throughout(10*time.Second, "renewals keep the spell", func() bool { return n.LeaseSpell() == spell })
		slept.Add(int64(leaseTerm))
		time.Sleep(time.Second)
		c.within(0, "the lease is back, in another spell", func() bool { return n.InMajority() && n.LeaseSpell() != spell })
	}, func(c *Config) { c.Env.Slept = func() time.Duration { return time.Duration(slept.Load()) } })
}

// It has missed the growth from three to five, and one old peer would make its majority.
func TestPeersWithALaterRosterGiveNoLeaseUnderAnOldOne(t *testing.T) {
	const old, later = 1, 2 // tables
	settled(t, 5, func(c *cluster) {
		small, large := c.nodes[:2], c.nodes[2:]
		c.net.Cut(small.ips(), large.ips())
		c.within(leaseTerm, "the smaller side loses the lease", small.unleased)
		time.Sleep(leaseTerm)
		c.net.Freeze(small[0].ip)
		time.Sleep(2 * leaseTerm)
		small[0].SetRoster(c.roster[:3], old)
		c.net.Thaw(small[0].ip)
		c.throughout(10*time.Second, "two of five have no lease", small.unleased)
		small[0].SetRoster(c.roster, later)
		c.net.Heal()
		c.within(2*time.Second, "the heal brings it back", small.leased)
	}, func(c *Config) { c.Stamp = func() Stamp { return Stamp{Table: later} } })
}

// To a suspended machine no time passes, by the clock of package time.
func TestBugLeaseOutlastsSuspension(t *testing.T) {
	var slept atomic.Int64
	firstSleeps := func(cfg *Config) {
		if cfg.Listen == addrOf(0) {
			cfg.Env.Slept = func() time.Duration { return time.Duration(slept.Load()) }
		}
	}
	settled(t, 3, func(c *cluster) {
		sleeper := c.nodes[:1]
		c.net.Cut(sleeper.ips(), c.nodes[1:].ips())
		slept.Add(int64(time.Minute))
		c.throughout(5*time.Second, "it wakes without the lease", sleeper.unleased)
		c.net.Heal()
		c.within(2*time.Second, "it gains it again", sleeper.leased)
	}, firstSleeps)
}
