package directory

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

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
