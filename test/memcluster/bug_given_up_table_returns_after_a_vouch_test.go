package memcluster_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/api"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// All the directory's replicas are put back together, so none of them waits for a vouch. The node
// that was away has a table with a later member in it, which must not pass for news.
func TestBugGivenUpTableReturnsAfterAVouch(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(4, `"shards": 8`)
		payEachShipment(t, c, c.Nodes[0], "before")
		time.Sleep(10 * time.Second)
		var older, others []*memcluster.Node
		view := clusterSeenBy(t, c.Nodes[0])
		for _, n := range c.Nodes {
			if keepsDirectory(view, n) {
				older = append(older, n)
			} else {
				others = append(others, n)
			}
		}
		copies := copyDisks(c)
		c.Add().Start()
		time.Sleep(30 * time.Second)
		payEachShipment(t, c, older[0], "given-up")

		rebootOnCopies(c, older, copies)
		for _, n := range older {
			oldDisksCall(c, n, "/v1/cluster/vouch", "{}")
		}
		payEachShipment(t, c, older[0], "since")
		others[0].Start()
		time.Sleep(time.Minute)
		wantWhole(t, c, older[0], 4)
	})
}

// In a large cluster, most nodes that wait for a vouch keep no replica of the directory.
func TestVouchForAnyNodeLeapsTheTableOnce(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(4, `"shards": 2`)
		view := clusterSeenBy(t, c.Nodes[0])
		for _, n := range c.Nodes {
			if !keepsDirectory(view, n) {
				for range 2 {
					oldDisksCall(c, n, "/v1/cluster/vouch", "{}")
					time.Sleep(5 * time.Second)
				}
			}
		}
		_, metrics := c.Nodes[0].Get("/metrics")
		_, line, _ := strings.Cut(metrics, "\nkeelhaul_cluster_table_version ")
		var version float64
		if _, err := fmt.Sscan(line, &version); err != nil || int(version)>>20 != 1 {
			t.Errorf("the table's version is %.0f, which is not one leap: %v", version, err)
		}
	})
}

func keepsDirectory(view api.Cluster, n *memcluster.Node) bool {
	return slices.ContainsFunc(view.Nodes, func(m api.Node) bool { return m.Name == n.Config.Name && m.Directory })
}
