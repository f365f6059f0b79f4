package memcluster_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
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
		n := c.Nodes[slices.IndexFunc(c.Nodes, func(n *memcluster.Node) bool { return !keepsDirectory(view, n) })]
		// A leap is of a million versions, or up to the clock if that is further. A second one would add a million to either.
		const leap, perSecond = 1 << 20, 256
		byClock := float64(time.Now().Unix() * perSecond)
		var versions [3]float64
		for i := range versions {
			_, metrics := c.Nodes[0].Get("/metrics")
			_, line, _ := strings.Cut(metrics, "\nkeelhaul_cluster_table_version ")
			_, err := fmt.Sscan(line, &versions[i])
			c.Must(err)
			oldDisksCall(c, n, "/v1/cluster/vouch", "{}")
			time.Sleep(5 * time.Second)
		}
		if versions[1]-versions[0] < leap || versions[2]-versions[1] >= leap || versions[2] >= max(versions[0]+leap, byClock)+leap/2 {
			t.Errorf("through two vouches, the table's versions are %.0f, which is not one leap; the clock's is %.0f", versions, byClock)
		}
	})
}

func keepsDirectory(view api.Cluster, n *memcluster.Node) bool {
	return slices.ContainsFunc(view.Nodes, func(m api.Node) bool { return m.Name == n.Config.Name && m.Directory })
}
