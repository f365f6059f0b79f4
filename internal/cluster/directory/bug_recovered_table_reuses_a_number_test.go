package directory

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
)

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
