package memcluster_test

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/test/memcluster"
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
