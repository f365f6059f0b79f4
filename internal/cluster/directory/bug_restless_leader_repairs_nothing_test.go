package directory

import (
	"slices"
	"testing"
	"time"
)

// A node is cut off for good, and whoever leads the directory loses its lease every few seconds.
// No spell of leading is long, but the repair must begin.
func TestBugRestlessLeaderRepairsNothing(t *testing.T) {
	withFounded(t, 7, func(c *testCluster) {
		var lost *testNode
		var rest []string
		for _, n := range c.nodes {
			if lost == nil && !slices.Contains(n.Table().Directory.Replicas, n.Self.ID) {
				lost = n
			} else {
				rest = append(rest, n.ip)
			}
		}
		version := c.directoryLeader().Table().Version
		c.net.Cut([]string{lost.ip}, rest)
		for range 30 {
			leader := c.directoryLeader()
			if leader.Table().Version > version {
				return
			}
			leader.unfit.Store(true)
			time.Sleep(3 * time.Second)
			leader.unfit.Store(false)
			time.Sleep(3 * time.Second)
		}
		c.Fatalf("no repair has begun")
	})
}
