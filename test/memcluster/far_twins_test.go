package memcluster_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/test/memcluster"
)

// farMoves is more than a profile holds.
const farMoves = 8

// A node of each cluster has moved often. When the firewall goes, the twin of each is down, and they must not take each other for peers.
func TestCopyThatHasMovedOftenIsStillACopy(t *testing.T) {
	memcluster.Run(t, twinsTypes, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		originals, ours := slices.Clone(c.Nodes), &twinsLedger{t, c, "original", 0}
		ours.check("at first", originals...)
		copies, theirs := twinsOf(c, originals...), &twinsLedger{t, c, "copy", ours.cents}
		for range 3 {
			ours.check("after the snapshots", originals...)
		}
		c.Net.Cut(twinsIPs(originals), twinsIPs(copies))
		for _, n := range copies {
			n.Start()
		}
		move := func(side []*memcluster.Node, i int) {
			time.Sleep(5 * time.Second)
			side[i].Kill()
			side[i] = twinsOf(c, side[i])[0]
			side[i].Config.Join = []string{originals[1].Config.Listen, copies[1].Config.Listen}
			c.Net.Cut(twinsIPs(originals), twinsIPs(copies))
			side[i].Start()
		}
		for range farMoves {
			move(originals, 2)
			move(copies, 0)
		}
		theirs.check("behind the firewall", copies...)
		originals[0].Kill()
		copies[2].Kill()
		time.Sleep(10 * time.Second)
		c.Net.Heal()
		time.Sleep(40 * time.Second)
		ours.check("with one down", originals[1:]...)
		theirs.check("with one down", copies[:2]...)
		originals[0].Start()
		time.Sleep(10 * time.Second)
		ours.check("after a restart", originals...)
	})
}

// A node that was away for all those moves knows its peers at places that their profiles no longer show.
func TestNodeThatMissedManyMovesFollowsThem(t *testing.T) {
	memcluster.Run(t, twinsTypes, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		nodes, ours := slices.Clone(c.Nodes), &twinsLedger{t, c, "cluster", 0}
		ours.check("at first", nodes...)
		c.Must(nodes[2].Stop())
		for i := range 2 * farMoves {
			c.Must(nodes[i%2].Stop())
			nodes[i%2] = twinsOf(c, nodes[i%2])[0]
			nodes[i%2].Config.Join = []string{nodes[1-i%2].Config.Listen}
			nodes[i%2].Start()
			time.Sleep(2 * time.Second)
			oldDisksSays(t, nodes[i%2], "none yet from n3;") // a move is a reboot, and a replica is down
			oldDisksCall(c, nodes[i%2], "/v1/cluster/vouch", "{}")
			ours.check("after a move", nodes[:2]...)
			time.Sleep(2 * time.Second)
		}
		nodes[2].Config.Join = []string{nodes[0].Config.Listen}
		nodes[2].Start()
		time.Sleep(10 * time.Second)
		ours.check("after its return", nodes...)
	})
}

// While a node that has written nothing since its snapshot is down, the copy passes for that node at a
// new address. But the copy refuses our cluster, and so must give way when the original returns.
func TestIdleNodeGetsItsSeatBackFromACopy(t *testing.T) {
	memcluster.Run(t, twinsTypes, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		originals, ours := slices.Clone(c.Nodes), &twinsLedger{t, c, "original", 0}
		ours.check("at first", originals...)
		time.Sleep(20 * time.Second)
		originals[2].Kill()
		copies, theirs := twinsOf(c, originals...), &twinsLedger{t, c, "copy", ours.cents}
		c.Net.Cut(twinsIPs(originals), twinsIPs(copies))
		for _, n := range copies {
			n.Config.Join = append(slices.Clone(n.Config.Join), originals[0].Config.Listen)
			n.Start()
		}
		time.Sleep(10 * time.Second)
		theirs.check("behind the firewall", copies...)
		c.Net.Heal()
		time.Sleep(time.Minute)
		originals[2].Start()
		time.Sleep(30 * time.Second)
		ours.check("after the restart", originals...)
		theirs.check("after the restart", copies...)
	})
}

// Addresses come from a small pool, so a node often gets one that it or a peer had before.
func TestNodesThatTradeAddressesAreNoTwins(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			memcluster.Run(t, twinsTypes, func(t *testing.T, c *memcluster.Cluster) {
				c.Found(3, `"shards": 1`)
				nodes, ours, random := slices.Clone(c.Nodes), &twinsLedger{t, c, "cluster", 0}, rand.New(rand.NewPCG(seed, 0))
				free := []*memcluster.Node{c.Add()}
				var pool []string
				for _, n := range c.Nodes {
					pool = append(pool, n.Config.Listen)
				}
				for round := range 4 {
					ours.check(fmt.Sprint("in round ", round), nodes...)
					for range 3 {
						movers := random.Perm(3)[:1+random.IntN(3)]
						disks, names := map[int]vfs.FS{}, map[int]string{}
						for _, i := range movers {
							n := nodes[i]
							[]func(){n.Kill, n.PowerOff}[random.IntN(2)]()
							disks[i], names[i], free = n.FS, n.Config.Name, append(free, n)
						}
						random.Shuffle(len(free), func(i, j int) { free[i], free[j] = free[j], free[i] })
						for _, i := range movers {
							nodes[i], free = free[0], free[1:]
							nodes[i].FS, nodes[i].Config.Name, nodes[i].Config.Join = disks[i], names[i], pool
							nodes[i].Start()
						}
						time.Sleep(10 * time.Millisecond << random.IntN(9))
					}
					time.Sleep(15 * time.Second)
				}
				ours.check("at the end", nodes...)
			})
		})
	}
}
