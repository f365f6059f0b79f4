//go:build openbugs

package memcluster_test

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/test/memcluster"
)

// Each side of a cut is told that the other is gone for good. Neither table is of a later recovery than the other.
func TestBugRecoveredOnBothSides(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(2, `"shards": 1`)
		a, b := c.Nodes[0], c.Nodes[1]
		twinsPay(t, c, a, 1, "before")
		c.Net.Cut([]string{a.IP}, []string{b.IP})
		time.Sleep(2 * time.Minute)
		recoversTo(t, c, a, 1, 0)
		recoversTo(t, c, b, 1, 0)
		twinsPay(t, c, a, 1, "on one side")
		c.Net.Heal()
		time.Sleep(2 * time.Minute)
		if _, serves := twinsPaid(c, a, 1); !serves {
			return
		}
		if paid, ok := twinsPaid(c, b, 1); ok && paid != 2 {
			t.Errorf("both sides serve after the heal, and one reads %d of 2 cents", paid)
		}
	})
}
