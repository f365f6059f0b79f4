package membership

import (
	"sync/atomic"
	"testing"
	"time"
)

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
