package directory

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/cluster/directory/directorypb"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
	"github.com/keelhaul/keelhaul/test/memnet"
)

// One survivor is whole, but has missed a split. The other has a bad block in the upper half, and sound logs of both halves.
func TestBugMissedSplitIsNotReplayed(t *testing.T) {
	withCluster(t, 3, func(c *testCluster) {
		damaged, lost, behind := c.nodes[0], c.nodes[1], c.nodes[2]
		c.must(damaged.Init(c.Context(), api.Init{Nodes: 3, Shards: 1}))
		c.awaitWhole(10 * time.Second)
		behind.kill()
		const upper = 100
		c.split(damaged, 0, upper)
		c.mark()
		time.Sleep(time.Second)
		lost.kill()
		c.condemn(damaged)
		behind.start()
		time.Sleep(10 * time.Second)

		inv, err := damaged.inventory(c.Context())
		c.must(err)
		half := &inv.replicas[1]
		if half.Shard != upper || half.Log[0].Index != 1 {
			t.Fatalf("the story failed: %+v", half)
		}
		half.Unreadable = []ident.Range{{Start: 10_000, End: 10_200}}
		c.salvage(behind)
		time.Sleep(time.Minute)
		if gone := slices.DeleteFunc(c.marked, func(s ident.Slice) bool { return damaged.hasMark(s) || behind.hasMark(s) }); len(gone) > 0 {
			t.Errorf("the recovery has dropped writes that the upper half's log has, to slices %v", gone)
		}
	})
}

// split halves the shard that has a slice, on the word of a node.
func (c *testCluster) split(n *testNode, at ident.Slice, upper ident.Shard) {
	c.await(testGrace, func() error {
		table := n.Table()
		row := *table.Locate(at)
		row.SplitTo = upper
		amendment := encodeRows(placement.Rows{Shards: []placement.Shard{row}})
		amendment.Base = table.Version
		return n.order(c.Context(), table, &pb.Request{Kind: &pb.Request_Amend{Amend: amendment}})
	})
	c.await(testGrace, func() error {
		if n.Table().Shard(upper) == nil {
			return errors.New("it has not split")
		}
		return nil
	})
}

// The bad block is in the last quarter, which has writes in each of three logs.
func TestReplayLeadsThroughTwoSplits(t *testing.T) {
	withCluster(t, 3, func(c *testCluster) {
		damaged, lost, behind := c.nodes[0], c.nodes[1], c.nodes[2]
		c.must(damaged.Init(c.Context(), api.Init{Nodes: 3, Shards: 1}))
		c.awaitWhole(10 * time.Second)
		behind.kill()
		bad := ident.Range{Start: 15_000, End: 15_200}
		for _, upper := range []ident.Shard{100, 101} {
			c.mark()
			c.split(damaged, bad.Start, upper)
		}
		c.mark()
		time.Sleep(time.Second)
		lost.kill()
		c.condemn(damaged)
		behind.start()
		time.Sleep(10 * time.Second)

		inv, err := damaged.inventory(c.Context())
		c.must(err)
		inv.replicas[2].Unreadable = []ident.Range{bad}
		plan := c.salvage(behind)
		part := plan.Shards[slices.IndexFunc(plan.Shards, func(s api.ShardRecovery) bool { return s.Start == bad.Start })]
		if part.LogFrom == "" || part.SplitFrom != 0 || part.Forgone > 0 {
			t.Errorf("the plan has %+v", part)
		}
		lost.wipe()
		c.awaitWhole(3 * time.Minute)
	})
}

// The keeper acknowledges the split, and dies before it hears of the commit. The donor feigns to have truncated its log up to there.
func TestReplayFromASplitThatOnlyTheKeeperStillHas(t *testing.T) {
	withCluster(t, 3, func(c *testCluster) {
		c.must(c.nodes[0].Init(c.Context(), api.Init{Nodes: 3, Shards: 1}))
		c.awaitWhole(10 * time.Second)
		c.mark()
		c.awaitWhole(5 * time.Second)
		i := slices.IndexFunc(c.nodes, func(n *testNode) bool { return n.leading(0) != nil })
		damaged, lost, behind := c.nodes[i], c.nodes[(i+1)%3], c.nodes[(i+2)%3]
		c.net.Degrade([]string{lost.ip, behind.ip}, []string{damaged.ip}, memnet.Conditions{Delay: 200 * time.Millisecond})
		var splitting sync.WaitGroup
		splitting.Go(func() { c.split(damaged, 0, 100) })
		c.await(testGrace, func() error {
			if behind.store.Replicas()[1].SplitTo == 0 {
				return errors.New("it lacks the split")
			}
			return nil
		})
		time.Sleep(20 * time.Millisecond) // for its sync
		behind.kill()
		c.net.Heal()
		splitting.Wait()
		c.mark()
		time.Sleep(time.Second)
		lost.kill()
		c.condemn(damaged)
		behind.start()
		time.Sleep(10 * time.Second)

		inv, err := damaged.inventory(c.Context())
		c.must(err)
		if held := behind.store.Replicas()[1]; held.SplitTo == 0 {
			t.Fatalf("the story failed: %+v", held)
		}
		parent := &inv.replicas[1].Parents[0]
		parent.Log = ident.Outline{parent.Log.Last()}
		inv.replicas[1].Unreadable = []ident.Range{{Start: 10_000, End: 10_200}}
		c.salvage(behind)
		lost.wipe()
		c.awaitWhole(3 * time.Minute)
	})
}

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
