package placement

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

func TestBreaksAreAllDatedUnlessOneIsOldOrDropped(t *testing.T) {
	founded := Settings{ClusterVersion: 12, History: 1, CallsReleased: 1}
	restored := func(s Settings, times int) Settings {
		for range times {
			s.CallHoldsMs = s.WithHoldFrom(time.UnixMilli(1000 * int64(s.History)))
			s.History++
		}
		return s
	}
	held := Settings{ClusterVersion: 12, History: 2, CallsReleased: 1}
	released := Settings{ClusterVersion: 12, History: 2, CallsReleased: 2, CallsReleasedMs: 500}
	for name, c := range map[string]struct {
		Settings
		want bool
	}{
		"it has had none":                 {founded, true},
		"it has had as many as are kept":  {restored(founded, keptHolds-1), true},
		"it has had more":                 {restored(founded, keptHolds+1), false},
		"an old one holds calls":          {held, false},
		"an old one is released":          {released, false},
		"a dated one follows an old hold": {restored(held, 1), false},
		"a dated one follows its release": {restored(released, 1), false},
	} {
		if got := (&Table{Settings: c.Settings}).AllBreaksDated(); got != c.want {
			t.Errorf("%s: got %t with %v", name, got, c.CallHoldsMs)
		}
	}
}

// The table is founded as 5002eb52 did from a backup of version 11, which has no dates. Its epoch counts that restore,
// and any that the backup's cluster had had.
func TestBreaksBeforeABackupAreDatedOnlyIfItSaysSoOrThereWereNone(t *testing.T) {
	const restore = api.RecoveriesPerRestore
	for name, c := range map[string]struct {
		epoch       uint32
		dated, want bool
	}{
		"the first restore":          {restore, false, true},
		"it follows a recovery":      {restore + 1, false, false},
		"it follows another":         {2 * restore, false, false},
		"which the backup has dated": {2 * restore, true, true},
	} {
		charter := Charter{Shards: 1, Replicas: 1, History: 2, Backup: "b", Epoch: c.epoch, BackupDated: c.dated}
		table, err := Found(7, 12, []Member{{ID: 1, Name: "a", Machine: "a"}}, charter)
		if err != nil {
			t.Fatal(err)
		}
		table.CallHoldsMs = table.WithHoldAfter(nil, time.UnixMilli(1000))
		if got := table.AllBreaksDated(); got != c.want {
			t.Errorf("%s: got %t", name, got)
		}
	}
}
