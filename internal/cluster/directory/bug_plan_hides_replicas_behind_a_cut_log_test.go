package directory

import (
	"slices"
	"testing"
)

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
