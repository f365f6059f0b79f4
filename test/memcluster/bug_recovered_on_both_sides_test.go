package memcluster_test

import (
	"net/http"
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

// Whichever side the operator recovers serves its own history. One has the later table, by a newcomer.
func TestOperatorChoosesBetweenTwoRecoveries(t *testing.T) {
	for name, kept := range map[string]int{"the later table": 0, "the earlier table": 1} {
		t.Run(name, func(t *testing.T) {
			memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
				c.Found(4, `"shards": 1`, `"replicas": 5`)
				newcomer := c.Add()
				sides := [][]*memcluster.Node{{c.Nodes[0], c.Nodes[1], newcomer}, c.Nodes[2:4]}
				twinsPay(t, c, c.Nodes[0], 1, "before")
				time.Sleep(time.Second)
				c.Net.Cut(twinsIPs(sides[0]), twinsIPs(sides[1]))
				time.Sleep(time.Minute)
				for i, side := range sides {
					recoversTo(t, c, side[0], 1, 0)
					twinsPay(t, c, side[0], i+1, "on one side")
				}
				oldDisksCall(c, sides[0][0], "/v1/cluster/vouch", "{}")
				newcomer.Start()
				time.Sleep(20 * time.Second)

				c.Net.Heal()
				time.Sleep(time.Minute)
				for _, n := range c.Nodes {
					oldDisksSays(t, n, "two histories")
					if paid, ok := twinsPaid(c, n, 1); ok {
						t.Errorf("%s reads %d cents", n.Config.Name, paid)
					}
				}

				chooseSide(t, c, sides[kept][0])
				for _, n := range sides[1-kept] {
					wantGivenUp(t, c, n)
				}
				for _, n := range sides[kept] {
					for i, want := range [][]int64{{2, 0}, {1, 1}}[kept] {
						if paid, ok := twinsPaid(c, n, i+1); !ok || paid != want {
							t.Errorf("%s reads %d of shipment %d's %d cents (answered: %v)", n.Config.Name, paid, i+1, want, ok)
						}
					}
				}
			})
		})
	}
}

// Both sides of a cut are recovered, one by a removed node and one by the newcomer that took its seat. Their tables are of one lineage.
func TestBugRecoveredOnBothSidesFromOneSeat(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		removed := c.Nodes[2]
		cutOffAndRemove(t, c, false)
		newcomer := c.Add()
		c.Net.Cut([]string{newcomer.IP}, []string{removed.IP})
		newcomer.Start()
		time.Sleep(3 * time.Minute)
		c.Nodes[0].PowerOff()
		c.Nodes[1].PowerOff()
		time.Sleep(time.Minute)
		recoversTo(t, c, newcomer, 2, 0)
		recoversTo(t, c, removed, 1, 0)
		c.Net.Heal()
		newcomer.Kill()
		newcomer.Config.Join = append(newcomer.Config.Join, removed.Config.Listen)
		newcomer.Start()
		time.Sleep(2 * time.Minute)
		if status, _ := newcomer.Get("/readyz"); status != http.StatusOK {
			return
		}
		if paid, ok := twinsPaid(c, removed, 1); ok && paid != 2 {
			t.Errorf("both sides serve after the heal, and one reads %d of 2 cents", paid)
		}
	})
}
