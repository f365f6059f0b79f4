package memcluster_test

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/test/memcluster"
	"github.com/keelhaul/keelhaul/test/memnet"
)

// The node that was recovered dies, another is recovered in its place, and the cluster grows. Much later the first is repaired, and boots.
func TestFirstRecoveredNodeReturnsAndUndoesNothing(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		first, second := c.Nodes[1], c.Nodes[0] // the first has the later seat
		twinsPay(t, c, first, 1, "before")
		time.Sleep(time.Second)
		second.PowerOff()
		c.Nodes[2].PowerOff()
		time.Sleep(time.Minute)
		recoversTo(t, c, first, 1, 0)
		first.PowerOff()

		second.Start()
		time.Sleep(30 * time.Second)
		oldDisksCall(c, second, "/v1/cluster/vouch", "{}")
		time.Sleep(5 * time.Second)
		recoversTo(t, c, second, 1, 0)
		cluster := []*memcluster.Node{second, c.Add(), c.Add()}
		for _, n := range cluster[1:] {
			n.Start()
		}
		time.Sleep(time.Minute)
		twinsPay(t, c, second, 1, "after")

		first.Start()
		time.Sleep(8 * time.Second)
		first.Kill()
		time.Sleep(30 * time.Second)
		chooseSide(t, c, second)
		for _, n := range cluster {
			if paid, ok := twinsPaid(c, n, 1); !ok || paid != 2 {
				t.Errorf("%s reads %d of 2 cents (answered: %v)", n.Config.Name, paid, ok)
			}
		}
	})
}

// A coordinator dies before its table has left it, and the other survivor is recovered alone. The first table must not undo that.
func TestRecoveryThatNobodyHeardOfUndoesNothing(t *testing.T) {
	for name, first := range map[string]int{"n1 dies": 0, "n2 dies": 1} { // either may have the later seat
		t.Run(name, func(t *testing.T) {
			memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
				c.Found(5, `"shards": 1`, `"replicas": 5`)
				dying, other := c.Nodes[first], c.Nodes[1-first]
				twinsPay(t, c, dying, 1, "before")
				time.Sleep(time.Second)
				for _, n := range c.Nodes[2:] {
					n.PowerOff()
				}
				c.Net.Degrade([]string{dying.IP}, []string{other.IP}, memnet.Conditions{Delay: 50 * time.Millisecond})
				time.Sleep(time.Minute)
				_, err := staleSurvivorRecover(c, dying)
				c.Must(err)
				c.Net.Cut([]string{dying.IP}, []string{other.IP})
				dying.Kill()
				time.Sleep(time.Minute)
				recoversTo(t, c, other, 1, 0)
				twinsPay(t, c, other, 1, "after")
				c.Net.Heal()
				dying.Start()
				time.Sleep(2 * time.Minute)
				if paid, ok := twinsPaid(c, other, 1); !ok || paid != 2 {
					t.Errorf("the survivor reads %d of 2 cents (answered: %v)", paid, ok)
				}
				if paid, ok := twinsPaid(c, dying, 1); ok && paid != 2 {
					t.Errorf("the first coordinator reads %d of 2 cents", paid)
				}
			})
		})
	}
}
