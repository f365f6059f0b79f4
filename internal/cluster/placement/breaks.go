package placement

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// DatedBackupsVersion is the first cluster version whose backups say whether all breaks have a date.
const DatedBackupsVersion = 13

// AllBreaksDated reports whether [Settings.Breaks] has every restore and recovery that led to this history.
// If the cluster began as a backup that does not say so, only the epoch can show that there were none before that.
func (t *Table) AllBreaksDated() bool {
	firstBreak := func(s Shard) bool { return s.Epoch == api.RecoveriesPerRestore }
	return t.knownBreaksDated() && (t.Backup == "" || t.BackupDated || slices.ContainsFunc(t.Shards, firstBreak))
}

// Breaks before cluster version 12 have no date, and a table that is full may have dropped some.
func (s Settings) knownBreaksDated() bool {
	breaks := len(s.Breaks())
	if breaks == 0 {
		return s.Descent.TokenFloor == 0 && !s.CallsHeld() && s.CallsReleasedMs == 0
	}
	return breaks < keptHolds && !slices.Contains(s.CallHoldsMs, 0)
}
