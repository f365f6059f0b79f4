package directory

import (
	"io"
	"slices"
	"strings"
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

// After a plan is confirmed, the node's inventory is one that was taken during a fault. The disk itself is sound again.
func TestBugMendedDiskStaysUnreadable(t *testing.T) {
	for name, fault := range map[string]func(*inventory){
		"nothing could be read": func(inv *inventory) { inv.replicas = nil },
		"more rows were hidden": func(inv *inventory) { inv.replicas[0].Unreadable = []ident.Range{badBlock, {Start: 5000, End: 6000}} },
		"the log did not fit":   func(inv *inventory) { inv.replicas[0].Log = ident.Outline{inv.replicas[0].Log.Last()} },
		"the log lacked its end": func(inv *inventory) {
			r := &inv.replicas[0]
			r.LastIndex--
			r.Applied--
			r.Log[len(r.Log)-1].Index--
		},
	} {
		t.Run(name, func(t *testing.T) {
			withMishap(t, nothing, func(m mishap) {
				inv, err := m.donor.inventory(m.Context())
				m.must(err)
				m.confirmAndThen(m.donor, func() { fault(inv) })
				plan, err := m.keeper.Recover(m.Context(), api.Recover{})
				if m.must(err); len(plan.Shards) > 0 {
					t.Fatalf("shards still wait, and a second plan is %+v", plan)
				}
				m.lost.wipe()
				m.awaitWhole(3 * time.Minute)
			})
		})
	}
}

// confirmAndThen carries out a plan, and lets something happen before the keeper has read what it was promised.
func (m mishap) confirmAndThen(keeper *testNode, meanwhile func()) {
	m.Helper()
	keeper.slowSyncs.Store(true)
	m.salvage(m.keeper)
	keeper.surveyor.mu.Lock() // orders an edit of the inventory before its next use
	meanwhile()
	keeper.surveyor.mu.Unlock()
	keeper.slowSyncs.Store(false)
	time.Sleep(time.Minute)
}

func (m mishap) mustWait(at ident.Slice) {
	m.Helper()
	if !m.keeper.Table().Locate(at).Recovering {
		m.Fatal("it has gone on with less than the plan promised")
	}
	if counts := m.keeper.Status().Shards; counts.Recovering == 0 {
		m.Fatalf("the status does not tell of the wait: %+v", counts)
	}
}

// The damaged disk's node reads it anew, as after a restart, and finds another bad block.
func TestBugSecondBadBlockEmptiesActors(t *testing.T) {
	withMishap(t, nothing, func(m mishap) {
		second := ident.Range{Start: 5000, End: 6000}
		inv, err := m.donor.inventory(m.Context())
		m.must(err)
		m.donor.keepFinding(inv)
		m.confirmAndThen(m.donor, func() { inv.replicas[0].Unreadable = []ident.Range{badBlock, second} })
		m.mustWait(second.Start)

		if plan := m.salvage(m.keeper); slices.ContainsFunc(plan.Shards, func(s api.ShardRecovery) bool { return s.Forgone > 0 }) {
			t.Errorf("the second plan is %+v", plan)
		}
		m.lost.wipe()
		m.awaitWhole(3 * time.Minute)
	})
}

func TestShardWhoseSetAsideDiskIsLostIsPlannedAgain(t *testing.T) {
	withMishap(t, nothing, func(m mishap) {
		m.confirmAndThen(m.donor, func() { m.must(m.donor.fs.RemoveAll("data/set-aside")) })
		m.mustWait(0)

		plan := m.salvage(m.keeper)
		if len(plan.Shards) != 3 || slices.ContainsFunc(plan.Shards, func(s api.ShardRecovery) bool { return s.Keeper != m.keeper.name || s.Forgone == 0 }) {
			t.Errorf("the second plan is %+v", plan)
		}
		m.marked = m.marked[:m.early]
		m.lost.wipe()
		m.awaitWhole(3 * time.Minute)
	})
}

// The log still fits the keeper's, but has lost its end.
func TestNoShardRestartsWithAShorterLogThanPlanned(t *testing.T) {
	withMishap(t, nothing, func(m mishap) {
		inv, err := m.donor.inventory(m.Context())
		m.must(err)
		m.donor.keepFinding(inv)
		m.confirmAndThen(m.donor, func() {
			r := &inv.replicas[0]
			r.LastIndex--
			r.Applied--
			r.Log[len(r.Log)-1].Index--
		})
		m.mustWait(0)
		m.mustWait(badBlock.Start)

		if plan := m.salvage(m.keeper); len(plan.Shards) != 3 || partFor(plan).Forgone != 1 {
			t.Errorf("the second plan is %+v", plan)
		}
		m.lost.wipe()
		m.awaitWhole(3 * time.Minute)
	})
}

// The plan goes by an inventory from before the damage.
func TestDamageThatAnImportFindsIsInTheNextPlan(t *testing.T) {
	withMishap(t, nothing, func(m mishap) {
		inv, err := m.donor.inventory(m.Context())
		m.must(err)
		inv.replicas[0].Unreadable = nil
		m.donor.ruinLog(inv.stores[0].Path)
		m.salvage(m.keeper)
		time.Sleep(time.Minute)
		m.mustWait(0)

		if plan := m.salvage(m.keeper); plan.Shards[0].Forgone == 0 {
			t.Errorf("the second plan is %+v", plan)
		}
	})
}

// ruinLog flips a byte in the middle of each segment of a store's write-ahead log.
func (n *testNode) ruinLog(store string) {
	names, err := n.fs.List(store)
	n.c.must(err)
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "wal-") }) {
		f, err := n.fs.OpenReadWrite(n.fs.PathJoin(store, name), "")
		n.c.must(err)
		data, err := io.ReadAll(f)
		n.c.must(err)
		if at := len(strings.TrimRight(string(data), "\x00")) / 2; at > 0 {
			_, err = f.WriteAt([]byte{^data[at]}, int64(at))
			n.c.must(err)
		}
		n.c.must(f.Close())
	}
}
