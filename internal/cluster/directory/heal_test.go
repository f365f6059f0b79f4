package directory

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// A cut spreads, and the directory's leader goes on until it has lost its majority. The heal elects it again,
// before the others have their leases. That it led through a part of one's absence must not make it hasty.
func TestBugHealAfterTwoCutsElectsAHastyLeader(t *testing.T) {
	withCluster(t, 7, func(c *testCluster) {
		c.must(c.nodes[0].Init(c.Context(), api.Init{Nodes: 7, Shards: 8}))
		c.awaitWhole(10 * time.Second)
		leader := c.directoryLeader()
		before := leader.Table().Version
		var away []*testNode
		var stayed []string
		for _, n := range c.nodes {
			if n != leader && len(away) < 3 && leader.Table().Directory.Involves(n.Self.ID) {
				away = append(away, n)
			} else {
				stayed = append(stayed, n.ip)
			}
		}
		rest := []string{away[1].ip, away[2].ip}
		c.net.Cut([]string{away[0].ip}, append(rest, stayed...))
		time.Sleep(testGrace - 2*time.Second)
		c.net.Cut(rest, stayed)
		for _, n := range away {
			n.unfit.Store(true)
		}
		time.Sleep(11 * testGrace)

		c.net.Heal()
		c.directoryLeader()
		time.Sleep(2 * time.Second)
		for _, n := range away {
			n.unfit.Store(false)
		}
		c.awaitWhole(15 * time.Second)
		if after := c.directoryLeader().Table().Version; after != before {
			c.Fatalf("the table went from version %d to %d", before, after)
		}
	})
}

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
