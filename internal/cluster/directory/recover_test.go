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

// The survivor sleeps while every shard splits twice, and then two other nodes are lost. It
// holds the rows of four shards in a replica that bears the number of only the first. That
// first shard may be lost too, or live on and send a snapshot, or have no more use for it.
func TestRecoverFromASurvivorThatMissedSplits(t *testing.T) {
	for name, movedTo := range map[string][]int{"lost too": nil, "lives on with it": {0, 3, 2}, "lives on without it": {0, 1, 3}} {
		t.Run(name, func(t *testing.T) {
			withCluster(t, 5, func(c *testCluster) { recoverAfterMissedSplits(c, movedTo) })
		})
	}
}

// movedTo is the nodes to which the lowest quarters go before the loss, if any.
func recoverAfterMissedSplits(c *testCluster, movedTo []int) {
	first, survivor, lost := c.nodes[0], c.nodes[2], c.nodes[3:]
	c.must(first.Init(c.Context(), api.Init{Nodes: 5, Shards: 16}))
	c.awaitWhole(10 * time.Second)
	c.mark()
	c.awaitWhole(5 * time.Second) // so that the survivor has every mark
	founded, sleeper := first.Table(), survivor.Self.ID
	amend := func(rows placement.Rows) {
		amendment := encodeRows(rows)
		amendment.Base = first.Table().Version
		c.must(first.order(c.Context(), first.Table(), &pb.Request{Kind: &pb.Request_Amend{Amend: amendment}}))
		c.await(testGrace, func() error {
			for _, s := range first.Table().Shards {
				if first.Table().Version == amendment.Base || s.Target != nil || s.SplitTo != 0 {
					return fmt.Errorf("%+v is not at rest", s)
				}
			}
			return nil
		})
	}
	doomed := func(s placement.Shard) bool {
		return s.Involves(sleeper) && s.Involves(lost[0].Self.ID) && s.Involves(lost[1].Self.ID)
	}

	survivor.kill()
	for range 2 {
		shards := slices.Clone(first.Table().Shards)
		for i := range shards {
			shards[i].SplitTo = ident.Shard(len(shards) + 1 + i)
		}
		amend(placement.Rows{Shards: shards})
	}
	if movedTo != nil {
		var moves []placement.Shard
		for _, s := range first.Table().Shards {
			if founded.Shard(s.ID) != nil && doomed(s) {
				s.Target = mapped(movedTo, func(i int) ident.Node { return founded.Named(c.nodes[i].name).ID })
				moves = append(moves, s)
			}
		}
		amend(placement.Rows{Shards: moves})
	}
	for _, n := range lost {
		n.kill()
	}
	survivor.start()
	time.Sleep(15 * time.Second)
	survivor.kill() // its remnants must survive this
	survivor.start()
	time.Sleep(5 * time.Second)

	plan := c.recoverOn(first)
	if !slices.ContainsFunc(plan.Shards, func(s api.ShardRecovery) bool { return s.SplitFrom != 0 }) {
		c.Error("no shard restarts from the one that it was split from")
	}
	if empty := slices.DeleteFunc(plan.Shards, func(s api.ShardRecovery) bool { return !s.Empty }); len(empty) > 0 {
		c.Errorf("%d shards restart empty, though the survivor had their rows", len(empty))
	}
	for _, n := range lost {
		n.wipe()
	}
	c.awaitWhole(5 * time.Minute)
	c.mark()
}
