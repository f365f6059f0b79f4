package recovery

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/cluster/placement"
)

// RivalsWithoutIDs is for a table from before cluster version 11, which has no history id. It reports whether two tables
// began the earlier of their directories with different rosters, as those of two recoveries that knew nothing of each other do.
// It is never true of one history, since a recovery leaves the stamps of the rows that it does not change.
func RivalsWithoutIDs(a, b *placement.Table) bool {
	restart := placement.RestartOf(min(a.Version, b.Version))
	if restart == 0 {
		return false
	}
	hadSeat := func(m *placement.Member) bool {
		return m != nil && (m.State != placement.Retired || m.Stamp > restart)
	}
	return slices.ContainsFunc(slices.Concat(a.Members, a.Retired, b.Members, b.Retired), func(m placement.Member) bool {
		inA, inB := a.Member(m.ID), b.Member(m.ID)
		// The row of one that was admitted since, or admitted again, does not say how it stood.
		later := inA != nil && inA.Admitted > restart || inB != nil && inB.Admitted > restart
		return !later && hadSeat(inA) != hadSeat(inB)
	})
}
