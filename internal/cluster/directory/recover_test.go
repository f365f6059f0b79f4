package directory

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/cluster/directory/directorypb"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
	"github.com/keelhaul/keelhaul/test/memnet"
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

// As in [TestBugSilentVoterCommitsASplit], but the recovered table orders splits of its own before it hears of that
// one. The lost table had numbered the two splits the other way round, as it does if the first shard is busy.
func TestBugRecoveredTableReusesANumber(t *testing.T) {
	withCluster(t, 8, func(c *testCluster) {
		c.must(c.nodes[0].Init(c.Context(), api.Init{Nodes: 8, Shards: 2}))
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
			case table.Directory.Involves(id) && !slices.Contains(table.Shards[1].Replicas[:2], id):
				lost = append(lost, n)
			default:
				others = append(others, n)
			}
		}

		const upper = 4
		lead := leader.leading(row.Range.Start)
		c.net.Cut([]string{leader.ip}, []string{followers[0].ip, followers[1].ip})
		ctx, cancel := context.WithTimeout(c.Context(), 300*time.Millisecond)
		defer cancel()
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
		time.Sleep(5 * time.Second)
		// This is the planner's round in the moment at which gossip shows the voter back.
		c.must(c.directoryLeader().controller.Load().submit(c.Context(), func(t *placement.Table) (placement.Rows, error) {
			settings := t.Settings
			settings.Pieces *= 2
			rows := placement.Plan(t.With(t.Version, placement.Rows{Settings: &settings}), placement.Outlook{})
			rows.Settings = &settings
			return rows, nil
		}))
		time.Sleep(time.Second)
		if got := others[0].Table(); got.Shard(row.ID).SplitTo == 0 || len(got.Shards) != 3 {
			c.Fatalf("the story failed: the table has %+v", got.Shards)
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

// A recovered table's numbers go up to 32,767. An earlier release that leads the directory counts on from there.
func TestAShardThatAnEarlierReleaseNumberedIsHeard(t *testing.T) {
	withCluster(t, 3, func(c *testCluster) {
		c.must(c.nodes[0].Init(c.Context(), api.Init{Nodes: 3, Shards: 1}))
		c.awaitWhole(10 * time.Second)
		const upper = 3*ident.Slices - 1
		c.must(c.directoryLeader().controller.Load().submit(c.Context(), func(t *placement.Table) (placement.Rows, error) {
			row := t.Shards[0]
			row.SplitTo = upper
			return placement.Rows{Shards: []placement.Shard{row}}, nil
		}))
		time.Sleep(5 * time.Second)
		row := c.nodes[0].Table().Shard(upper)
		if row == nil {
			c.Fatalf("the table has %+v", c.nodes[0].Table().Shards)
		}
		// Without its own reports, no move of it would end. After a recovery, nor would the split.
		report := placement.Report{Shard: upper, Range: row.Range, Generation: row.Generation, Epoch: row.Epoch, Voters: row.Replicas}
		c.must(c.directoryLeader().controller.Load().receive(report))
	})
}

// One of four nodes gets a new disk, and another is lost for good before it has confirmed that. The new disk does not
// count toward the lease yet, so the directory, though it has its own majority, cannot act. A recovery must not wait for it.
func TestBugRecoveryCountsAProvisionalSeat(t *testing.T) {
	withFounded(t, 4, func(c *testCluster) {
		leader := c.directoryLeader()
		keeps := func(n *testNode) bool { return leader.Table().Directory.Involves(n.Self.ID) }
		replaced := c.nodes[slices.IndexFunc(c.nodes, func(n *testNode) bool { return !keeps(n) })]
		lost := c.nodes[slices.IndexFunc(c.nodes, func(n *testNode) bool { return keeps(n) && n != leader })]
		c.net.Degrade([]string{lost.ip}, []string{leader.ip}, memnet.Conditions{Delay: 100 * time.Millisecond})

		replaced.wipe()
		for began := time.Now(); leader.Table().Provisional() == 0; time.Sleep(10 * time.Millisecond) {
			if time.Since(began) > time.Minute {
				c.Fatal("the new disk was not admitted")
			}
		}
		lost.kill()
		time.Sleep(testGrace)
		if leader.members.InMajority() {
			c.Fatal("two of four nodes and a provisional seat have the lease")
		}

		c.recoverOn(leader)
		c.awaitWhole(time.Minute)
		c.mark()
	})
}

// The nodes set their disks aside, and run a program that is too old for the cluster.
func TestBugRecoverySeatsAnOlderNode(t *testing.T) {
	withFounded(t, 3, func(c *testCluster) {
		c.directoryLeader().controller.Load().submit(c.Context(), func(t *placement.Table) (placement.Rows, error) {
			settings := t.Settings
			settings.ClusterVersion++
			return placement.Rows{Settings: &settings}, nil
		})
		time.Sleep(5 * time.Second)
		c.condemn(c.nodes...)
		time.Sleep(10 * time.Second)
		if plan, err := c.nodes[0].Recover(c.Context(), api.Recover{}); err == nil || !strings.Contains(err.Error(), "run a newer program") {
			c.Fatalf("a plan seats nodes that cannot take part: %v, %v", plan.Replace, err)
		}
	})
}

// Both survivors are told to recover at the same moment. Each plan restarts the directory on its own node, with the same roster.
func TestBugTwoRecoveriesAtOnce(t *testing.T) {
	withCluster(t, 5, func(c *testCluster) {
		c.must(c.nodes[0].Init(c.Context(), api.Init{Nodes: 5, Shards: 4}))
		c.awaitWhole(10 * time.Second)
		survivors, lost := c.nodes[:2], c.nodes[2:]
		for _, n := range lost {
			n.kill()
		}
		time.Sleep(15 * time.Second)
		plans := make([]api.Recovery, len(survivors))
		for i, n := range survivors {
			var err error
			plans[i], err = n.Recover(c.Context(), api.Recover{})
			c.must(err)
		}
		var confirming sync.WaitGroup
		for i, n := range survivors {
			confirming.Go(func() { plans[i], _ = n.Recover(c.Context(), api.Recover{Confirm: plans[i].Confirm}) })
		}
		confirming.Wait()
		if plans[0].Done == plans[1].Done {
			c.Fatalf("both nodes say the same of their recoveries: done is %v", plans[0].Done)
		}
		for _, n := range lost {
			n.wipe()
		}
		c.awaitWhole(time.Minute)
	})
}
