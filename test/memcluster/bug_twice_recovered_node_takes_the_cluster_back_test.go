package memcluster_test

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/test/memcluster"
)

// One node is recovered twice, and dies. Another, which missed all that, is recovered once. Then the first returns.
func TestBugTwiceRecoveredNodeTakesTheClusterBack(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		first, second := c.Nodes[0], c.Nodes[1]
		twinsPay(t, c, first, 1, "before")
		time.Sleep(time.Second)
		lose := func(nodes ...*memcluster.Node) {
			for _, n := range nodes {
				n.Kill()
			}
			time.Sleep(10 * time.Second)
		}
		lose(second, c.Nodes[2])
		recoverSide(t, c, first)
		passing := c.Add()
		passing.Start()
		time.Sleep(10 * time.Second)
		lose(passing)
		recoverSide(t, c, first)
		lose(first)

		second.Start()
		time.Sleep(5 * time.Second)
		oldDisksCall(c, second, "/v1/cluster/vouch", "{}")
		time.Sleep(5 * time.Second)
		recoverSide(t, c, second)
		cluster := []*memcluster.Node{second, c.Add(), c.Add()}
		for _, n := range cluster[1:] {
			n.Start()
		}
		time.Sleep(15 * time.Second)
		twinsPay(t, c, second, 1, "after")

		first.Start()
		time.Sleep(20 * time.Second)
		for _, n := range c.Nodes[4:] {
			if paid, ok := twinsPaid(c, n, 1); ok && paid != 2 {
				t.Fatalf("%s reads %d of 2 cents", n.Config.Name, paid)
			}
		}
		oldDisksSays(t, first, "two histories")
		lose(first)
		chooseSide(t, c, second)
		for _, n := range cluster {
			if paid, ok := twinsPaid(c, n, 1); !ok || paid != 2 {
				t.Errorf("once the first is stopped, %s reads %d of 2 cents (answered: %v)", n.Config.Name, paid, ok)
			}
		}
	})
}
