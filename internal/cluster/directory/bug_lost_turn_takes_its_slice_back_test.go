//go:build openbugs

package directory

import (
	"testing"
	"time"
)

// The gap in the log wrote one row of a slice in the bad block. The log has the only write to another row there.
func TestBugLostTurnTakesItsSliceBack(t *testing.T) {
	lost, kept := append(markKey(600), 'a'), append(markKey(600), 'b')
	withMishapAfter(t, nothing, [][]byte{lost, kept}, func(m mishap) {
		m.loseEntries(2) // a leader's first entry is empty
		m.salvage(m.keeper)
		time.Sleep(time.Minute)
		_, closer, err := m.keeper.Disk.DB.Get(kept)
		if err != nil {
			t.Fatalf("the recovery has dropped another actor's write to that slice: %v", err)
		}
		closer.Close()
	})
}
