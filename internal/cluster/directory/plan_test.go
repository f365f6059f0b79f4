package directory

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// Between a plan and its confirmation, the only disk is found to have less of its log.
func TestBugConfirmedPlanKeepsLess(t *testing.T) {
	withFounded(t, 1, func(c *testCluster) {
		n := c.nodes[0]
		c.condemn(n)
		plan, err := n.Recover(c.Context(), api.Recover{})
		c.must(err)
		inv, err := n.inventory(c.Context())
		c.must(err)
		inv.replicas[0].LastIndex--
		inv.replicas[0].Applied--
		_, err = n.Recover(c.Context(), api.Recover{Confirm: plan.Confirm})
		c.mustFail(err, api.CodeConflict)
	})
}

// The command of version 7 knows nothing of disks that cannot be read. It shows the code, whatever that is.
func TestBugOldCommandHidesAWarning(t *testing.T) {
	withMishap(t, nothing, func(m mishap) {
		m.donor.hideManifest()
		if plan := m.salvage(m.keeper); !strings.Contains(plan.Confirm, "damaged_disk") {
			t.Errorf("the operator confirms with %q, and is not warned", plan.Confirm)
		}
	})
}

// A disk's write-ahead log is sound, but an entry that its replica had not applied cannot be read.
func TestBugPlanHidesACutLog(t *testing.T) {
	for name, behind := range map[string]bool{"it is still the furthest": true, "another is as far": false} {
		t.Run(name, func(t *testing.T) {
			withCluster(t, 3, func(c *testCluster) {
				damaged, lost, sound := c.nodes[0], c.nodes[1], c.nodes[2]
				c.must(damaged.Init(c.Context(), api.Init{Nodes: 3, Shards: 1}))
				if c.awaitWhole(10 * time.Second); behind {
					sound.kill()
				}
				c.mark()
				time.Sleep(time.Second)
				lost.kill()
				sound.kill()
				held := damaged.store.Replicas()[1]
				b := damaged.Disk.DB.NewBatch()
				b.SetEntry(held.Shard, held.LastIndex+1, []byte("rot"))
				c.must(damaged.Disk.Sync(b))
				b.Close()
				c.condemn(damaged)
				sound.start()
				time.Sleep(10 * time.Second)

				plan, err := sound.Recover(c.Context(), api.Recover{})
				c.must(err)
				s := plan.Shards[0]
				if said := s.SetAside != nil && s.SetAside.Cut || slices.Contains(s.CutShort, damaged.name); !said {
					t.Errorf("the plan says nothing of the damage: %+v", s)
				}
			})
		})
	}
}

// hideManifest makes a store that was set aside unreadable, until mend is called. The node has yet to read it.
func (n *testNode) hideManifest() (mend func()) {
	const store = firstSetAside
	names, err := n.fs.List(store)
	n.c.must(err)
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "MANIFEST") })
	move := func(from, to string) {
		for _, name := range names {
			n.c.must(n.fs.Rename(n.fs.PathJoin(from, name), n.fs.PathJoin(to, name)))
		}
	}
	move(store, "data")
	n.surveyor.forget()
	return func() { move("data", store) }
}

// The only replica that can be read is behind the one that cannot.
func TestBugPlanHidesAnUnreadableDisk(t *testing.T) {
	withMishap(t, nothing, func(m mishap) {
		m.donor.hideManifest()
		if plan := m.salvage(m.keeper); !slices.Equal(plan.Unread, []string{m.donor.name}) {
			t.Errorf("the plan is %+v", plan)
		}
	})
}

func TestBugPassingFaultHidesADiskFromEveryPlan(t *testing.T) {
	withMishap(t, nothing, func(m mishap) {
		mend := m.donor.hideManifest()
		_, err := m.keeper.Recover(m.Context(), api.Recover{})
		m.must(err)
		mend()
		time.Sleep(2 * time.Second)
		if plan := m.salvage(m.keeper); plan.Unread != nil || plan.Shards[0].Keeper != m.donor.name {
			t.Fatalf("the plan is %+v", plan)
		}
		m.lost.wipe()
		m.awaitWhole(3 * time.Minute)
	})
}

// An operator may take long to type, and a disk longer to read than a call may wait.
func TestConfirmationReadsNoDiskAgain(t *testing.T) {
	withMishap(t, nothing, func(m mishap) {
		m.donor.hideManifest()
		m.donor.surveyor.take = func(inv *inventory) error {
			time.Sleep(5 * time.Second)
			return m.donor.takeInventory(inv)
		}
		var plan api.Recovery
		m.await(10*time.Second, func() (err error) {
			plan, err = m.keeper.Recover(m.Context(), api.Recover{})
			return err
		})
		time.Sleep(time.Minute)
		_, err := m.keeper.Recover(m.Context(), api.Recover{Confirm: plan.Confirm})
		m.must(err)
	})
}

// Whole replicas may have come after the cut, and the disk then lists none of them.
func TestBugPlanHidesReplicasBehindACutLog(t *testing.T) {
	withMishap(t, nothing, func(m mishap) {
		m.donor.ruinLog(firstSetAside)
		m.donor.surveyor.forget()
		if plan := m.salvage(m.keeper); !slices.Equal(plan.Unread, []string{m.donor.name}) {
			t.Errorf("the plan is %+v", plan)
		}
	})
}

// The first plan cuts a shard in parts, which never start. They have taken no turn that the second plan could lose.
func TestBugSecondPlanTellsOfASplit(t *testing.T) {
	withMishap(t, nothing, func(m mishap) {
		inv, err := m.donor.inventory(m.Context())
		m.must(err)
		m.donor.keepFinding(inv)
		m.confirmAndThen(m.donor, func() { inv.replicas[0].Unreadable = []ident.Range{badBlock, {Start: 15_000, End: 16_000}} })
		m.mustWait(15_000)

		plan := m.salvage(m.keeper)
		if len(plan.Shards) == 0 || slices.ContainsFunc(plan.Shards, func(s api.ShardRecovery) bool { return s.SplitFrom != 0 || !s.Replanned }) {
			t.Errorf("the second plan is %+v", plan)
		}
	})
}

func TestBugSlowReadingRefusesEveryPlan(t *testing.T) {
	withMishap(t, nothing, func(m mishap) {
		m.donor.hideManifest()
		m.donor.surveyor.take = func(inv *inventory) error {
			time.Sleep(10 * time.Second)
			return m.donor.takeInventory(inv)
		}
		_, err := m.keeper.Recover(m.Context(), api.Recover{})
		m.mustFail(err, api.CodeUnavailable)
		time.Sleep(time.Minute)
		_, err = m.keeper.Recover(m.Context(), api.Recover{})
		m.must(err)
	})
}
