package memcluster_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/test/memcluster"
	"github.com/keelhaul/keelhaul/test/memnet"
)

// Each side of a cut is told that the other is gone for good.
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

// Every node of one side stops, and that side can still be the one that is kept.
func TestSideThatStoppedIsRecoveredInItsTurn(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(5, `"shards": 1`, `"replicas": 5`)
		sides := [][]*memcluster.Node{c.Nodes[:2], c.Nodes[2:4]}
		twinsPay(t, c, c.Nodes[0], 1, "before")
		time.Sleep(time.Second)
		c.Nodes[4].PowerOff()
		c.Net.Cut(twinsIPs(sides[0]), twinsIPs(sides[1]))
		time.Sleep(2 * time.Minute)
		for _, side := range sides {
			recoversTo(t, c, side[0], 1, 0)
		}
		for i, side := range sides {
			twinsPay(t, c, side[0], i+1, "on one side")
		}
		c.Net.Heal()
		time.Sleep(2 * time.Minute)
		paid, stopped := [][2]int64{{2, 0}, {1, 1}}, 0
		if status, _ := sides[0][0].Get("/readyz"); status == http.StatusOK {
			stopped = 1
		}
		for i := range 2 {
			oldDisksSays(t, sides[stopped][i], "was removed")
			oldDisksSays(t, sides[1-stopped][i], "")
		}

		for _, n := range sides[1-stopped] {
			n.Kill()
		}
		time.Sleep(30 * time.Second)
		oldDisksCall(c, sides[stopped][0], "/v1/cluster/vouch", "{}")
		recoversTo(t, c, sides[stopped][0], paid[stopped][0], paid[stopped][1])
	})
}

// A vouch for a member says nothing of a recovery that goes on to give it up.
func TestBugVouchOutlastsAForcedRemoval(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(2, `"shards": 1`)
		kept, removed := c.Nodes[0], c.Nodes[1]
		twinsPay(t, c, kept, 1, "before")
		oldDisksCall(c, removed, "/v1/cluster/vouch", "{}")
		cut := func() {
			c.Net.Cut([]string{kept.IP}, []string{removed.IP})
			time.Sleep(2 * time.Minute)
		}
		cut()
		recoversTo(t, c, kept, 1, 0)
		c.Net.Heal()
		time.Sleep(time.Minute)
		oldDisksSays(t, removed, "was removed")
		cut()
		refusesToRecover(t, c, removed, "cannot tell whether that works on elsewhere")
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
