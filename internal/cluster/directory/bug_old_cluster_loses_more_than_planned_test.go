package directory

import (
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
)

// As TestBugSecondBadBlockEmptiesActors, in a cluster whose rows cannot yet say what the plan promised.
func TestBugOldClusterLosesMoreThanPlanned(t *testing.T) {
	withMishap(t, nothing, func(m mishap) {
		m.keeper.ReplayVersion = m.keeper.Table().ClusterVersion + 1
		second := ident.Range{Start: 5000, End: 6000}
		inv, err := m.donor.inventory(m.Context())
		m.must(err)
		m.donor.keepFinding(inv)
		m.confirmAndThen(m.donor, func() { inv.replicas[0].Unreadable = []ident.Range{badBlock, second} })
		if !m.keeper.Table().Locate(second.Start).Recovering {
			t.Error("it has emptied slices that the plan kept")
		}
		if row := m.keeper.Table().Locate(second.Start); row.Promised != (placement.Promise{}) {
			t.Errorf("the table has what an older node would drop: %+v", *row)
		}

		m.forgetMissed()
		m.marked = append(m.marked[:m.early:m.early], slices.DeleteFunc(m.marked[m.early:], second.Contains)...)
		plan := m.salvage(m.keeper)
		if !slices.ContainsFunc(plan.Shards, func(s api.ShardRecovery) bool { return s.Start == second.Start && s.Forgone > 0 }) {
			t.Errorf("the second plan is %+v", plan)
		}
		m.lost.wipe()
		m.awaitWhole(3 * time.Minute)
	})
}
