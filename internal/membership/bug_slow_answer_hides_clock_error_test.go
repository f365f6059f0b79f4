//go:build openbugs

package membership

import (
	"sync/atomic"
	"testing"
	"time"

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
