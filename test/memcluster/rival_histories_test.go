package memcluster_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/test/memcluster"
	"github.com/keelhaul/keelhaul/test/memnet"
)

// A node of an abandoned recovery runs beside the cluster. It has the higher version, but can admit nobody.
func TestBugNewcomerFollowsARivalWithoutAQuorum(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		abandoned, cluster := recoverApart(t, c, 1)
		stray := abandoned[0]
		stray.Start()
		time.Sleep(5 * time.Second)
		chooseSide(t, c, cluster[0])

		newcomers := []*memcluster.Node{c.Add(), c.Add(), c.Add(), c.Add()} // each picks a peer at random
		for _, n := range newcomers {
			n.Config.Join = []string{stray.Config.Listen}
			n.Start()
		}
		time.Sleep(time.Minute)
		for _, n := range newcomers {
			oldDisksSays(t, n, "")
		}
	})
}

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

// recoverApart recovers one node of three twice, which so many newcomers join, and kills them all.
// Another, which missed all that, is recovered once, goes on with two more nodes, and takes a second cent.
func recoverApart(t *testing.T, c *memcluster.Cluster, newcomers int) (abandoned, cluster []*memcluster.Node) {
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
	grow := func(seed *memcluster.Node, by int) (added []*memcluster.Node) {
		for range by {
			n := c.Add()
			n.Config.Join = []string{seed.Config.Listen}
			n.Start()
			added = append(added, n)
		}
		time.Sleep(15 * time.Second)
		return added
	}
	lose(second, c.Nodes[2])
	recoverSide(t, c, first)
	lose(grow(first, 1)...)
	recoverSide(t, c, first)
	abandoned = append(grow(first, newcomers), first)
	lose(abandoned...)

	second.Start()
	time.Sleep(5 * time.Second)
	oldDisksCall(c, second, "/v1/cluster/vouch", "{}")
	time.Sleep(5 * time.Second)
	recoverSide(t, c, second)
	cluster = append(grow(second, 2), second)
	twinsPay(t, c, second, 1, "after")
	for _, n := range abandoned {
		n.Config.Join = append(n.Config.Join, second.Config.Listen)
	}
	return abandoned, cluster
}

// The node of an abandoned recovery is a quorum by itself, and clients still have its address.
func TestBugRivalAnswersAtEveryBoot(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		abandoned, cluster := recoverApart(t, c, 0)
		rival := abandoned[0]
		// Gossip finds the cluster only after a moment.
		c.Net.Cut([]string{rival.IP}, twinsIPs(cluster))
		rival.Start()
		time.AfterFunc(150*time.Millisecond, c.Net.Heal)
		for range 300 {
			if status, _ := rival.Get("/readyz"); status == http.StatusOK {
				t.Fatal("it is ready to serve its old history")
			}
			time.Sleep(10 * time.Millisecond)
		}
		oldDisksSays(t, rival, "two histories")
	})
}

// Both sides of a cut are recovered. The first leaves its seat to a drained node of the second, whose table is then ahead.
func TestBugRivalTableComesByANodeWithTwoSeats(t *testing.T) {
	const shipments = 8
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(6, `"shards": 6`)
		kept, other := c.Nodes[:3], c.Nodes[3:]
		drained := `{"name": "` + other[2].Config.Name + `", "action": `
		oldDisksCall(c, kept[0], "/v1/cluster/nodes", drained+`"drain"}`)
		time.Sleep(20 * time.Second)
		c.Net.Cut(twinsIPs(kept), twinsIPs(other))
		time.Sleep(10 * time.Second)
		recoverSide(t, c, kept[0])
		recoverSide(t, c, other[0])
		for i := range shipments {
			twinsPay(t, c, kept[0], i, "on one side")
		}
		oldDisksCall(c, other[0], "/v1/cluster/nodes", drained+`"resume"}`)
		oldDisksCall(c, other[0], "/v1/cluster/vouch", "{}")
		time.Sleep(10 * time.Second)

		c.Net.Heal()
		time.Sleep(30 * time.Second)
		other[1].Kill() // the other two are still a quorum
		time.Sleep(10 * time.Second)
		for _, n := range kept {
			oldDisksSays(t, n, "two histories")
		}
		other[0].Kill()
		other[2].Kill()
		time.Sleep(15 * time.Second)
		chooseSide(t, c, kept[0])
		for i := range shipments {
			if paid, ok := twinsPaid(c, kept[0], i); !ok || paid != 1 {
				t.Errorf("shipment %d has %d of 1 cent (answered: %v)", i, paid, ok)
			}
		}
	})
}

// Two recoveries give the shard the same epoch. The side that goes on has the longer log, and lacks the other's turn.
func TestBugRivalsSetAsideDiskIsSuperseded(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(2, `"shards": 1`)
		rival, survivor := c.Nodes[0], c.Nodes[1]
		c.Net.Cut([]string{rival.IP}, []string{survivor.IP})
		time.Sleep(15 * time.Second)
		recoverSide(t, c, rival)
		recoverSide(t, c, survivor)
		twinsPay(t, c, rival, 1, "only on the rival")
		survivor.Kill()
		growAndDie(c, 1, rival) // a cluster of one does not set its disk aside
		c.Net.Heal()
		survivor.Start()
		time.Sleep(10 * time.Second)
		for i := range 20 {
			twinsPay(t, c, survivor, 1, fmt.Sprint("after ", i))
		}

		rival.Config.Join = []string{survivor.Config.Listen}
		startCorrupt(c, rival)
		time.Sleep(time.Minute)
		oldDisksSays(t, rival, "")
		if stores, err := disk.ListCondemned(rival.FS, memcluster.Data); len(stores) != 1 || stores[0].Superseded {
			t.Errorf("the disks that are set aside are %+v (%v)", stores, err)
		}
	})
}

// Both sides of a cut are recovered, and each leaves its seat to a drained node of the other.
func TestBugRivalsThatSeatEachOtherBothServe(t *testing.T) {
	for name, down := range map[string]int{"all run": 0, "each quorum needs a node of the other side": 1} {
		t.Run(name, func(t *testing.T) {
			memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
				c.Found(6, `"shards": 6`)
				sides := [][]*memcluster.Node{c.Nodes[:3], c.Nodes[3:]}
				for _, side := range sides {
					oldDisksCall(c, c.Nodes[0], "/v1/cluster/nodes", `{"name": "`+side[2].Config.Name+`", "action": "drain"}`)
					time.Sleep(20 * time.Second)
				}
				c.Net.Cut(twinsIPs(sides[0]), twinsIPs(sides[1]))
				time.Sleep(10 * time.Second)
				for _, side := range sides {
					recoverSide(t, c, side[0])
					oldDisksCall(c, side[0], "/v1/cluster/nodes", `{"name": "`+side[2].Config.Name+`", "action": "resume"}`)
					time.Sleep(10 * time.Second)
				}
				twinsPay(t, c, sides[0][0], 1, "on one side")
				c.Net.Heal()
				time.Sleep(20 * time.Second)
				for _, side := range sides {
					for _, n := range side[:down] {
						n.Kill()
					}
				}
				time.Sleep(20 * time.Second)
				for _, side := range sides {
					for _, n := range side[down:] {
						if paid, ok := twinsPaid(c, n, 1); ok {
							t.Errorf("%s reads %d of 1 cent while both sides run", n.Config.Name, paid)
						}
					}
					oldDisksSays(t, side[2], "two histories")
				}

				for _, n := range sides[1][down:] {
					n.Kill()
				}
				for _, n := range sides[0][:down] {
					n.Start()
				}
				time.Sleep(30 * time.Second)
				chooseSide(t, c, sides[0][0])
				if paid, ok := twinsPaid(c, sides[0][1], 1); !ok || paid != 1 {
					t.Errorf("the side that is kept reads %d of 1 cent (answered: %v)", paid, ok)
				}
			})
		})
	}
}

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
