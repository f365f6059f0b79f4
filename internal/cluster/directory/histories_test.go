package directory

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/cluster/directory/directorypb"
	"github.com/keelhaul/keelhaul/internal/cluster/membership"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
	"github.com/keelhaul/keelhaul/internal/cluster/recovery"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// The survivor of an abandoned recovery cannot read its table, and comes back when nobody can admit it again.
func TestStoreWithoutATableShowsItsHistory(t *testing.T) {
	withFounded(t, 3, func(c *testCluster) {
		rival, side := c.nodes[0], c.nodes[1:3]
		for _, n := range side {
			n.kill()
		}
		time.Sleep(15 * time.Second)
		c.salvage(rival)
		fourth := c.add("n4") // a cluster of one does not set its disk aside
		time.Sleep(30 * time.Second)
		fourth.kill()
		time.Sleep(15 * time.Second)
		b := rival.Disk.DB.NewBatch()
		defer b.Close()
		b.Set(copied.key('c', 0), []byte{0xff})
		c.must(rival.Disk.Sync(b))
		rival.Disk.Fail(disk.ErrCorrupt)
		rival.kill()

		for _, n := range side {
			n.start()
		}
		time.Sleep(30 * time.Second)
		side[1].kill()
		time.Sleep(15 * time.Second)
		rival.start()
		time.Sleep(15 * time.Second)
		if _, err := side[0].Recover(c.Context(), api.Recover{}); err == nil || !strings.Contains(err.Error(), "another forced recovery") {
			c.Errorf("a plan beside the abandoned recovery's disk: %v", err)
		}
	})
}

func TestStoreCountsOnlyInAHistoryThatGoesOnFromItsOwn(t *testing.T) {
	found := &recovery.Survey{
		Living: []membership.Member{{Name: "n1"}},
		Table:  &placement.Table{Settings: placement.Settings{History: 3, Descent: placement.Descent{Ancestors: []ident.History{1}, Rivals: []ident.History{2}}}},
	}
	for _, c := range []struct {
		history          ident.History
		epoch            uint32
		excused, refused bool
	}{
		{history: 3, epoch: 1},
		{history: 1, epoch: 1},
		{history: 2, refused: true},
		{history: 4, refused: true},
		{history: 4, excused: true},
		// Without an id, only a store that has seen no recovery is surely an ancestor's.
		{epoch: 0},
		{epoch: api.RecoveriesPerRestore},
		{epoch: 1, refused: true},
		{epoch: 1, excused: true},
	} {
		var r keptReplica
		r.Shard, r.Range, r.Epoch, r.store.Excused = 1, ident.Range{End: ident.Slices}, c.epoch, c.excused
		inv := inventory{stores: []disk.Condemned{r.store}, replicas: []keptReplica{r}, ids: map[string]ident.History{"": c.history}}
		if err := checkStores(found, []*pb.Answer{{Stores: inv.histories(nil)}}); (err != nil) != c.refused {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

// Those that removed it may have been copies, or be lost in their turn, and a later recovery may then readmit it.
func TestRemovedNodeKeepsItsRows(t *testing.T) {
	withFounded(t, 4, func(c *testCluster) {
		removed := c.nodes[3]
		c.mark()
		time.Sleep(time.Second)
		c.must(removed.sync())
		had := slices.DeleteFunc(slices.Clone(c.marked), func(s ident.Slice) bool { return !removed.hasMark(s) })
		removed.kill()
		time.Sleep(15 * time.Second)
		c.must(c.nodes[0].ChangeNode(c.Context(), api.NodeChange{Name: removed.name, Action: api.Remove}))
		time.Sleep(time.Minute)

		removed.start()
		time.Sleep(time.Minute)
		if len(had) == 0 || removed.Table().Seated(removed.Self.ID) {
			t.Fatalf("the story failed: it had %d marks, or has not heard of its removal", len(had))
		}
		if slices.ContainsFunc(had, func(s ident.Slice) bool { return !removed.hasMark(s) }) {
			t.Error("it has deleted its rows")
		}
	})
}

func TestStatusListsTheDisksThatEachRecoveryGaveUp(t *testing.T) {
	withFounded(t, 4, func(c *testCluster) {
		survivor, removed := c.nodes[0], c.nodes[3]
		removed.kill()
		time.Sleep(15 * time.Second)
		c.must(survivor.ChangeNode(c.Context(), api.NodeChange{Name: removed.name, Action: api.Remove}))
		var want []api.GivenUpDisk
		for _, newcomers := range [][]string{nil, {"x", "y"}} {
			for _, name := range newcomers {
				c.add(name)
			}
			time.Sleep(2 * time.Minute)
			for _, n := range c.running()[1:] {
				want = append(want, api.GivenUpDisk{Name: n.name, ID: n.Self.ID.String()})
				n.kill()
			}
			time.Sleep(30 * time.Second)
			c.recoverOn(survivor)
			got := survivor.Status().GivenUp
			if len(got) != len(want) || slices.ContainsFunc(want, func(d api.GivenUpDisk) bool { return !slices.Contains(got, d) }) {
				t.Errorf("it lists %v, and not %v", got, want)
			}
		}
	})
}
