package directory

import (
	"testing"

	"github.com/keelhaul/keelhaul/internal/cluster/membership"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
)

// A member that is away holds a cluster at the baseline, since it may come back as it was. Below the baseline it may not.
func TestAClusterBelowTheBaselineGoesStraightPastIt(t *testing.T) {
	const baseline = 12
	for from, want := range map[uint32]uint32{6: 13, 11: 13, 12: 12, 13: 13} {
		table := &placement.Table{Members: []placement.Member{{ID: 1}}}
		table.ClusterVersion = from
		got := from
		if rows := refresh(table, new(membership.View), baseline); rows.Settings != nil {
			got = rows.Settings.ClusterVersion
		}
		if got != want {
			t.Errorf("with its member away, a cluster at version %d goes to %d, want %d", from, got, want)
		}
	}
}
