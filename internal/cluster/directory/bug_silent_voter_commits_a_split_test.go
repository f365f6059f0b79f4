package directory

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// Only a leader's log has a split, and the leader is silent while the directory is recovered. It keeps its
// seat, returns before the other voters have elected anybody, and commits what no table has ordered.
func TestBugSilentVoterCommitsASplit(t *testing.T) {
	withCluster(t, 7, func(c *testCluster) {
		c.must(c.nodes[0].Init(c.Context(), api.Init{Nodes: 7, Shards: 1}))
		c.awaitWhole(10 * time.Second)
		c.mark()
		table := c.nodes[0].Table()
		var leader *testNode
		var followers, lost, others []*testNode
		row := table.Shards[0]
		for _, n := range c.nodes {
			switch id := n.Self.ID; {
			case id == row.Replicas[0]:
				leader = n
			case row.Involves(id):
				followers = append(followers, n)
			case table.Directory.Involves(id) && len(lost) < 3:
				lost = append(lost, n)
			default:
				others = append(others, n)
			}
		}

		lead := leader.leading(row.Range.Start)
		c.net.Cut([]string{leader.ip}, []string{followers[0].ip, followers[1].ip})
		ctx, cancel := context.WithTimeout(c.Context(), 300*time.Millisecond)
		defer cancel()
		upper := ident.Shard(len(table.Shards) + 1)
		if lead.Split(ctx, row.Middle(), upper) == nil {
			c.Fatal("the story failed: the split was committed")
		}
		for _, n := range slices.Concat(lost, followers, []*testNode{leader}) {
			n.kill()
		}
		c.net.Heal()
		c.net.Cut([]string{followers[0].ip}, []string{followers[1].ip}) // so that they elect nobody
		for _, n := range followers {
			n.start()
		}
		time.Sleep(15 * time.Second)

		plan := c.recoverOn(others[0])
		if !plan.Directory || slices.Contains(plan.Retire, leader.name) {
			c.Fatalf("the story failed: %+v", plan)
		}
		leader.start()
		time.Sleep(10 * time.Second)
		c.net.Heal()
		time.Sleep(5 * time.Second)
		if got := others[0].Table().Locate(row.Middle()); got.ID != upper {
			c.Fatalf("the table has %+v, and the replicas %+v", *got, leader.store.Replicas())
		}
		c.awaitWhole(time.Minute)
		c.mark()
	})
}
