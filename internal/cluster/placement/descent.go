package placement

import "github.com/keelhaul/keelhaul/internal/base/ident"

// Descent is what the recovery that founded a table's history fixed. Package recovery has the rules.
type Descent struct {
	// Ancestors and Rivals are the histories that it gave up: those that it goes on from, and the others.
	Ancestors, Rivals []ident.History
	// FoundedAt is the first version of the table that had this history; zero if no recovery founded it.
	FoundedAt uint64
	// TokenFloor is the least token of any fence from then on. A restore sets it too.
	TokenFloor ident.Token
}

// The high bits of a version count the times that a recovery restarted the directory. Between two restarts
// a history has one table for each version, so a difference in rows leads from any to any later.
const restartShift = 40

// RestartOf is the version at which the directory was last restarted before that one, or zero.
func RestartOf(version uint64) uint64 { return version >> restartShift << restartShift }

// NextRestart is the version at which a recovery restarts the directory.
func NextRestart(version uint64) uint64 { return RestartOf(version) + 1<<restartShift }
