package directory

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/cluster/directory/directorypb"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
)

// A node misses a split, and the lower half moves off it. It returns when a node that has both halves is down.
func TestBugStaleHalfKeepsItsOtherHalfDown(t *testing.T) {
	withCluster(t, 5, func(c *testCluster) {
		c.must(c.nodes[0].Init(c.Context(), api.Init{Nodes: 5, Shards: 16}))
		c.awaitWhole(10 * time.Second)
		c.mark()
		c.awaitWhole(5 * time.Second)
		parent := c.nodes[0].Table().Shards[0]
		var holders, others []*testNode
		for _, n := range c.nodes {
			if parent.Involves(n.Self.ID) {
				holders = append(holders, n)
			} else {
				others = append(others, n)
			}
		}
		keeper, second, sleeper := holders[0], holders[1], holders[2]
		amend := func(change func(*placement.Shard)) {
			c.await(testGrace, func() error {
				t := keeper.Table()
				row := *t.Shard(parent.ID)
				change(&row)
				amendment := encodeRows(placement.Rows{Shards: []placement.Shard{row}})
				amendment.Base = t.Version
				return keeper.order(c.Context(), t, &pb.Request{Kind: &pb.Request_Amend{Amend: amendment}})
			})
			c.await(testGrace, func() error {
				if s := keeper.Table().Shard(parent.ID); s.Target != nil || s.SplitTo != 0 {
					return fmt.Errorf("%+v is not at rest", s)
				}
				return nil
			})
		}

		const upper = 100
		sleeperID := sleeper.Self.ID
		sleeper.kill()
		amend(func(s *placement.Shard) { s.SplitTo = upper })
		amend(func(s *placement.Shard) { s.Target = []ident.Node{keeper.Self.ID, second.Self.ID, others[0].Self.ID} })
		if !slices.Contains(keeper.Table().Shard(upper).Replicas, sleeperID) {
			c.Fatal("the story failed: the upper half has moved too")
		}
		second.kill()
		time.Sleep(5 * time.Second)
		sleeper.start()
		c.await(15*time.Second, func() error {
			for _, n := range c.running() {
				if l := n.leading(parent.Middle()); l != nil {
					_, err := l.Commit(c.Context(), markKey(c.marked[slices.IndexFunc(c.marked, func(s ident.Slice) bool { return s >= parent.Middle() })]))
					return err
				}
			}
			return fmt.Errorf("the upper half has no leader, though two of its replicas are up")
		})
		if !sleeper.hasMark(parent.Range.Start) {
			c.Error("it deleted the lower half's rows on the table's word")
		}

		second.start()
		c.awaitWhole(3 * time.Minute)
	})
}
