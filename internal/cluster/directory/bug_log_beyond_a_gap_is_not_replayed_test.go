//go:build openbugs

package directory

import (
	"slices"
	"testing"
	"time"
)

// The damaged disk's log lacks the first entry that the keeper has missed, and has all those for the bad block.
func TestBugLogBeyondAGapIsNotReplayed(t *testing.T) {
	withMishap(t, nothing, func(m mishap) {
		inv, err := m.donor.inventory(m.Context())
		m.must(err)
		r := &inv.replicas[0]
		r.Log = r.Log[len(r.Log)-2:]
		r.Log[0].Index = m.keeper.store.Replicas()[1].LastIndex + 1
		m.salvage(m.keeper)
		time.Sleep(time.Minute)
		if gone := slices.DeleteFunc(m.missed, m.keeper.hasMark); len(gone) > 0 {
			t.Errorf("the recovery has dropped writes that lie beyond a gap in the log, to slices %v", gone)
		}
	})
}
