//go:build openbugs

package directory

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/api"
	pb "github.com/keelhaul/keelhaul/internal/directory/directorypb"
	"github.com/keelhaul/keelhaul/internal/ident"
	"github.com/keelhaul/keelhaul/internal/placement"
)

// One survivor is whole, but has missed a split. The other has a bad block in the upper half, and sound logs of both halves.
func TestBugMissedSplitIsNotReplayed(t *testing.T) {
	withCluster(t, 3, func(c *testCluster) {
		damaged, lost, behind := c.nodes[0], c.nodes[1], c.nodes[2]
		c.must(damaged.Init(c.Context(), api.Init{Nodes: 3, Shards: 1}))
		c.awaitWhole(10 * time.Second)
		behind.kill()
		const upper = 100
		c.await(testGrace, func() error {
			table := damaged.Table()
			row := table.Shards[0]
			row.SplitTo = upper
			amendment := encodeRows(placement.Rows{Shards: []placement.Shard{row}})
			amendment.Base = table.Version
			return damaged.order(c.Context(), table, &pb.Request{Kind: &pb.Request_Amend{Amend: amendment}})
		})
		c.await(testGrace, func() error {
			if damaged.Table().Shard(upper) == nil {
				return errors.New("it has not split")
			}
			return nil
		})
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
