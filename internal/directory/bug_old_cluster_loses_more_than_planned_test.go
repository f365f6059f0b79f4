//go:build openbugs

package directory

import (
	"testing"

	"github.com/keelhaul/keelhaul/internal/ident"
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
	})
}
