package directory

import (
	"slices"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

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
