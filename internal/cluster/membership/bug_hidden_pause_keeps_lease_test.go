//go:build openbugs

package membership

import (
	"sync/atomic"
	"testing"
	"time"
)

// A machine is paused for a minute and cut off meanwhile, and the clock of its lease does not count the pause.
// All nodes share one virtual clock here, so the pause is taken off that node's as it passes.
func TestBugHiddenPauseKeepsLease(t *testing.T) {
	const pause = time.Minute
	var since atomic.Pointer[time.Time]
	firstIsPaused := func(cfg *Config) {
		if cfg.Listen == addrOf(0) {
			cfg.Env.Slept = func() time.Duration {
				if began := since.Load(); began != nil {
					return -min(time.Since(*began), pause)
				}
				return 0
			}
		}
	}
	settled(t, 3, func(c *cluster) {
		paused := c.nodes[:1]
		c.net.Cut(paused.ips(), c.nodes[1:].ips())
		since.Store(new(time.Now()))
		time.Sleep(pause + time.Second)
		if paused[0].InMajority() {
			t.Error("a minute after the cut it still holds the lease")
		}
	}, firstIsPaused)
}
