package memcluster_test

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/test/memcluster"
)

// Two nodes of three are given up. They return when the cluster has gone on to nodes that they have never heard of.
func TestBugGivenUpPairServesBesideTheCluster(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		survivor, pair := c.Nodes[0], c.Nodes[1:3]
		twinsPay(t, c, survivor, 1, "before")
		time.Sleep(time.Second)
		for _, n := range pair {
			n.Kill()
		}
		time.Sleep(10 * time.Second)
		recoverSide(t, c, survivor)
		c.Add().Start()
		c.Add().Start()
		time.Sleep(15 * time.Second)
		survivor.Kill()
		twinsPay(t, c, c.Nodes[3], 1, "after")

		for _, n := range pair {
			n.Config.Join = append(n.Config.Join, c.Nodes[3].Config.Listen)
			n.Start()
		}
		for range 50 {
			if paid, ok := twinsPaid(c, pair[0], 1); ok {
				t.Fatalf("a node that was given up reads %d of 2 cents", paid)
			}
			time.Sleep(100 * time.Millisecond)
		}
		for _, n := range pair {
			oldDisksSays(t, n, "was removed")
		}
		twinsPay(t, c, c.Nodes[3], 1, "since")
	})
}
