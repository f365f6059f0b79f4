package membership

import (
	"flag"
	"testing"
	"time"
)

var members = flag.Int("members", 30, "the size of the cluster in TestLifeOfALargeCluster")

// TestLifeOfALargeCluster goes through a cold start, a death and two splits, and
// logs how long each step took in virtual time. For the figures in the journal:
//
//	go test ./internal/cluster/membership -run LargeCluster -v -members 300
func TestLifeOfALargeCluster(t *testing.T) {
	simulate(t, *members, func(c *cluster) {
		step := func(start time.Time, limit time.Duration, what string, cond func() bool) {
			c.t.Helper()
			c.within(limit-time.Since(start), what, cond)
			c.t.Logf("%6.2f s  %s", time.Since(start).Seconds(), what)
		}
		traffic := func(g group, what string) func() {
			start, before := time.Now(), g.total(sentBytes)
			return func() {
				c.t.Helper()
				rate := (g.total(sentBytes) - before) / float64(len(g)) / time.Since(start).Seconds()
				c.t.Logf("%6.1f kB/s a node %s", rate/1000, what)
				if rate > 100_000 {
					c.t.Errorf("that is over the budget of 100 kB/s")
				}
			}
		}
		all := c.nodes

		start, done := time.Now(), traffic(all, "in the cold start")
		step(start, 2*time.Second, "cold start: all hold the lease", all.leased)
		all.setWilling(true)
		step(start, 30*time.Second, "cold start: all see all as willing", all.seenWilling)
		done()
		time.Sleep(30 * time.Second) // the last rumours die down
		done = traffic(all, "when idle")
		c.throughout(10*time.Second, "an idle cluster is whole", all.leased)
		done()

		for range 3 {
			c.kill(all[len(all)-1])
			all = all[:len(all)-1]
			step(time.Now(), 5*time.Second, "all see a dead node as dead", all.agreed)
			time.Sleep(2 * time.Second)
		}

		// 170 of 300, and then the barest majority. The seeds are on the smaller side.
		barest := *members/2 + 1
		for _, split := range []struct {
			larger int
			lasts  time.Duration
		}{{max(*members*17/30, barest), 8 * time.Second}, {barest, 40 * time.Second}} {
			small, large := all[:len(all)-split.larger], all[len(all)-split.larger:]
			c.t.Logf("a split of %d/%d for %v", len(large), len(small), split.lasts)
			kept, gone := c.keepLease(large), large.total(departures)

			c.net.Cut(small.ips(), large.ips())
			start, done = time.Now(), traffic(all, "in the split")
			margin := leaseTerm
			watching := func(cond func() bool) func() bool {
				return func() bool {
					for _, n := range large {
						margin = min(margin, instant(n.leaseEnd.Load()).since(n.clock.now()))
					}
					return cond()
				}
			}
			step(start, leaseTerm+pollEvery, "the smaller side has stopped", watching(small.unleased))
			small.setWilling(false)
			step(start, 30*time.Second, "the larger side sees only itself", watching(large.agreed))
			c.throughout(split.lasts-time.Since(start), "the smaller side stays stopped", watching(small.unleased))
			c.t.Logf("%6.2f s  was the least that was left of a lease on the larger side", margin.Seconds())
			done()

			c.net.Heal()
			start, done = time.Now(), traffic(all, "in the heal")
			step(start, 2*time.Second, "heal: all hold the lease", all.leased)
			small.setWilling(true)
			step(start, 30*time.Second, "heal: all see all as willing", all.seenWilling)
			c.throughout(15*time.Second, "the healed cluster is whole", all.leased)
			done()
			kept()
			if wrong := large.total(departures) - gone - float64(len(small)*len(large)); wrong != 0 {
				c.t.Errorf("on the larger side, a healthy node dropped out of a view %v times", wrong)
			}
		}
	})
}

func (g group) setWilling(willing bool) {
	for _, n := range g {
		n.SetWilling(willing)
	}
}

func (g group) seenWilling() bool {
	return g.every(func(n *node) bool {
		v := n.View()
		return g.every(func(other *node) bool { return v.Willing(other.id) })
	})
}
