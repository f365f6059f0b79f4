package directory

import (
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
