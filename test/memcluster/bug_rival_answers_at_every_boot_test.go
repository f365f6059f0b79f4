package memcluster_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/test/memcluster"
)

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
