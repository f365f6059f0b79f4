package membership

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// A node that a forced recovery has given up still has the old roster when it wakes.
func TestARetiredNodeGetsNoLeaseFromThoseThatKnow(t *testing.T) {
	settled(t, 3, func(c *cluster) {
		retired := c.nodes[0]
		for _, n := range c.nodes[1:] {
			n.SetRetired([]ident.Node{retired.id})
		}
		c.within(leaseTerm+time.Second, "its lease ends", func() bool { return !retired.InMajority() })
		c.throughout(10*time.Second, "it gets no other", func() bool { return !retired.InMajority() })
	})
}
