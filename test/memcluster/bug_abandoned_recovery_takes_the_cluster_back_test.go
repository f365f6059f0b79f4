//go:build openbugs

package memcluster_test

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/test/memcluster"
)

// abandonRecovery recovers one node of three, which so many newcomers join, and kills them all.
// The two that it gave up then go on with two more nodes, and take a second cent.
func abandonRecovery(t *testing.T, c *memcluster.Cluster, newcomers int) (abandoned, cluster []*memcluster.Node) {
	c.Found(3, `"shards": 1`)
	abandoned, cluster = []*memcluster.Node{c.Nodes[0]}, []*memcluster.Node{c.Nodes[1], c.Nodes[2]}
	twinsPay(t, c, abandoned[0], 1, "before")
	time.Sleep(time.Second)
	for _, n := range cluster {
		n.Kill()
	}
	time.Sleep(10 * time.Second)
	recoverSide(t, c, abandoned[0])
	for range newcomers {
		n := c.Add()
		n.Start()
		abandoned = append(abandoned, n)
	}
	time.Sleep(10 * time.Second)
	for _, n := range abandoned {
		n.Kill()
	}

	cluster = append(cluster, c.Add(), c.Add())
	for _, n := range c.Nodes {
		n.Config.Join = append(n.Config.Join, cluster[0].Config.Listen)
	}
	for _, n := range cluster {
		n.Start()
	}
	time.Sleep(20 * time.Second)
	twinsPay(t, c, cluster[3], 1, "after")
	return abandoned, cluster
}

func TestBugAbandonedRecoveryTakesTheClusterBack(t *testing.T) {
	haveBothCents := func(t *testing.T, c *memcluster.Cluster, cluster []*memcluster.Node) {
		for _, n := range cluster {
			if paid, ok := twinsPaid(c, n, 1); !ok || paid != 2 {
				t.Errorf("since the abandoned recovery booted, %s reads %d of 2 cents (answered: %v)", n.Config.Name, paid, ok)
			}
		}
	}
	t.Run("a node without a quorum stops nobody", func(t *testing.T) {
		memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
			abandoned, cluster := abandonRecovery(t, c, 1)
			abandoned[1].Start()
			time.Sleep(15 * time.Second)
			haveBothCents(t, c, cluster)
		})
	})
	t.Run("its survivor takes nobody", func(t *testing.T) {
		memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
			abandoned, cluster := abandonRecovery(t, c, 0)
			abandoned[0].Start()
			time.Sleep(15 * time.Second)
			abandoned[0].Kill()
			time.Sleep(10 * time.Second)
			haveBothCents(t, c, cluster)
		})
	})
}
