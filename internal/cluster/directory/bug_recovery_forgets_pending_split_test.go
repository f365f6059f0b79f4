package directory

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/cluster/directory/directorypb"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
	"github.com/keelhaul/keelhaul/test/memnet"
)

// A leader sends a split to its followers, and is lost with every copy of the table that ordered it. The followers
// are a majority, so the recovery leaves their shard alone. They then commit the split, and the table must know of it.
func TestBugRecoveryForgetsPendingSplit(t *testing.T) {
	withCluster(t, 5, func(c *testCluster) {
		c.must(c.nodes[0].Init(c.Context(), api.Init{Nodes: 5, Shards: 1}))
		c.awaitWhole(10 * time.Second)
		c.mark()
		row := c.nodes[0].Table().Shards[0]
		leader := c.nodes[slices.IndexFunc(c.nodes, func(n *testNode) bool { return n.leading(0) != nil })]
		followers := slices.DeleteFunc(slices.Clone(c.nodes), func(n *testNode) bool { return n == leader || !row.Involves(n.Self.ID) })

		c.net.Degrade([]string{followers[0].ip, followers[1].ip}, []string{leader.ip}, memnet.Conditions{Delay: time.Second})
		ctx, cancel := context.WithTimeout(c.Context(), 300*time.Millisecond) // it arrives, and no answer does
		defer cancel()
		if leader.leading(0).Split(ctx, row.Middle(), 2) == nil {
			c.Fatal("the story failed: the split was committed")
		}
		for _, n := range c.nodes {
			if !slices.Contains(followers, n) {
				n.kill()
			}
		}
		c.net.Heal()
		for _, n := range followers { // so that they have no lease, and elect nobody
			n.kill()
			n.start()
		}
		time.Sleep(15 * time.Second)

		found, err := followers[0].survey(c.Context(), &pb.Request{Kind: &pb.Request_Survey{Survey: true}, Page: new(pb.Cursor)})
		c.must(err)
		planned := found.Table.With(found.Table.Version, found.Table.Salvage(found.Survivors, placement.Terms{Coordinator: followers[0].Self.ID}).Rows)
		if got := planned.Shard(row.ID); got.SplitTo != 2 {
			c.Errorf("the plan does not order the split again: %+v", *got)
		}
		if plan := c.recoverOn(followers[0]); len(plan.Shards) > 0 {
			c.Errorf("a shard with a majority is restarted: %+v", plan.Shards)
		}
		time.Sleep(15 * time.Second)
		if upper := followers[0].Table().Locate(ident.Slices - 1); upper.ID != 2 {
			c.Fatalf("the table has %+v, and the replicas %+v", *upper, followers[0].store.Replicas())
		}
		c.awaitWhole(time.Minute)
		c.mark()
	})
}
