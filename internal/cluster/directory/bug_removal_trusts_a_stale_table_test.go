package directory

import (
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// A replica moves, and before the shard's leader has reported that, the newcomer and another voter go down.
// By the table the shard has its majority without them. In truth it needs one of them back.
func TestBugRemovalTrustsAStaleTable(t *testing.T) {
	withCluster(t, 5, func(c *testCluster) {
		c.must(c.nodes[0].Init(c.Context(), api.Init{Nodes: 5, Shards: 1}))
		c.awaitWhole(10 * time.Second)
		row := c.nodes[0].Table().Locate(0)
		node := func(is func(ident.Node) bool) *testNode {
			return c.nodes[slices.IndexFunc(c.nodes, func(n *testNode) bool { return is(n.Self.ID) })]
		}
		leader := node(func(id ident.Node) bool { return id == row.Replicas[0] })
		voter := node(func(id ident.Node) bool { return id == row.Replicas[1] })
		newcomer := node(func(id ident.Node) bool { return !row.Involves(id) })
		keeper := c.directoryLeader().life
		controller := keeper.controller.Swap(nil) // as during an election, it takes no reports
		for !leader.leading(0).Reshape([]ident.Node{leader.Self.ID, voter.Self.ID, newcomer.Self.ID}) {
			time.Sleep(10 * time.Millisecond)
		}
		voter.kill()
		newcomer.kill()
		time.Sleep(6 * time.Second)
		keeper.controller.CompareAndSwap(nil, controller)
		time.Sleep(time.Second)
		if now := leader.Table().Locate(0); now.Generation != row.Generation {
			t.Fatalf("the story failed: the table has %+v", *now)
		}
		for _, n := range []*testNode{newcomer, voter} {
			c.mustFail(leader.ChangeNode(c.Context(), api.NodeChange{Name: n.name, Action: api.Remove}), api.CodeConflict)
		}
		voter.start()
		time.Sleep(10 * time.Second)
		c.must(leader.ChangeNode(c.Context(), api.NodeChange{Name: newcomer.name, Action: api.Remove}))
	})
}
