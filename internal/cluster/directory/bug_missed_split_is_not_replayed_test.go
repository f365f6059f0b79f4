package directory

import (
	"errors"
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
