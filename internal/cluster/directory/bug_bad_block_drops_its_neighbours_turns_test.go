//go:build openbugs

package directory

import (
	"slices"
	"testing"
	"time"
)

// The gap in the log wrote one slice of the bad block. The log has every write to the others.
func TestBugBadBlockDropsItsNeighboursTurns(t *testing.T) {
	withMishap(t, nothing, func(m mishap) {
		before := slices.Index(m.marked[m.early:], m.missed[0])
		m.loseEntries(uint64(1 + before + 1)) // a leader's first entry is empty
		m.salvage(m.keeper)
		time.Sleep(time.Minute)
		if gone := slices.DeleteFunc(m.missed[1:], m.keeper.hasMark); len(gone) > 0 {
			t.Errorf("the recovery has dropped the neighbours' writes, to slices %v", gone)
		}
	})
}
