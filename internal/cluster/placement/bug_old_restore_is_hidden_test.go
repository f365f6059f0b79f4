//go:build openbugs

package placement

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// The table is founded as 5002eb52 did from a backup of version 11, which has no dates. Its epoch counts that restore,
// and any that the backup's cluster had had.
func TestBugOldRestoreIsHidden(t *testing.T) {
	for restores, want := range map[uint32]bool{1: true, 2: false} {
		charter := Charter{Shards: 1, Replicas: 1, History: 2, Backup: "b", Epoch: restores * api.RecoveriesPerRestore}
		table, err := Found(7, 12, []Member{{ID: 1, Name: "a", Machine: "a"}}, charter)
		if err != nil {
			t.Fatal(err)
		}
		table.CallHoldsMs = table.WithHoldAfter(nil, time.UnixMilli(1000))
		if got := table.AllBreaksDated(); got != want {
			t.Errorf("after %d restores, of which one has a date, AllBreaksDated is %t", restores, got)
		}
	}
}
