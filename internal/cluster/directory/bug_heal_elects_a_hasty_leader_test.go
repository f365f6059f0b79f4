package directory

import (
	"errors"
	"slices"
	"testing"
	"time"
)

// The directory's majority is cut off for longer than any grace. The heal elects a node of the other
// side, before they have their leases again. It must not give them up.
func TestBugHealElectsAHastyLeader(t *testing.T) {
	withFounded(t, 7, func(c *testCluster) {
		var away, stayed []*testNode
		for _, n := range c.nodes {
			if slices.Contains(n.Table().Directory.Replicas[:3], n.Self.ID) {
				away = append(away, n)
			} else {
				stayed = append(stayed, n)
			}
		}
		ips := func(nodes []*testNode) []string { return mapped(nodes, func(n *testNode) string { return n.ip }) }
		before := c.directoryLeader().Table().Version
		c.net.Cut(ips(away), ips(stayed))
		for _, n := range away {
			n.unfit.Store(true)
		}
		time.Sleep(12 * testGrace)
		c.net.Heal()
		c.await(15*time.Second, func() error {
			if !slices.ContainsFunc(stayed, func(n *testNode) bool { return n.controller.Load() != nil }) {
				return errors.New("none of the larger side leads the directory")
			}
			return nil
		})
		time.Sleep(2 * time.Second)
		for _, n := range away {
			n.unfit.Store(false)
		}
		c.awaitWhole(15 * time.Second)
		time.Sleep(2 * testGrace)
		if after := c.directoryLeader().Table().Version; after != before {
			c.Fatalf("the table went from version %d to %d", before, after)
		}
	})
}
