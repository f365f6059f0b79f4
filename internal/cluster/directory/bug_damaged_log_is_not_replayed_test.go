package directory

import (
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// One survivor is whole but behind. The other has a bad block in a table, and a sound log of all that the first has missed.
func TestBugDamagedLogIsNotReplayed(t *testing.T) {
	withCluster(t, 3, func(c *testCluster) {
		damaged, lost, behind := c.nodes[0], c.nodes[1], c.nodes[2]
		c.must(damaged.Init(c.Context(), api.Init{Nodes: 3, Shards: 1}))
		c.awaitWhole(10 * time.Second)
		behind.kill()
		c.mark()
		time.Sleep(time.Second)
		lost.kill()
		c.condemn(damaged)
		behind.start()
		time.Sleep(10 * time.Second)

		inv, err := damaged.inventory(c.Context())
		c.must(err)
		inv.replicas[0].Unreadable = []ident.Range{{Start: 500, End: 700}}
		c.salvage(behind)
		time.Sleep(time.Minute)
		if gone := slices.DeleteFunc(c.marked, func(s ident.Slice) bool { return damaged.hasMark(s) || behind.hasMark(s) }); len(gone) > 0 {
			t.Errorf("the recovery has dropped committed writes to slices %v", gone)
		}
	})
}
