package node

import (
	"github.com/keelhaul/keelhaul/internal/journal"
	"github.com/keelhaul/keelhaul/internal/replication"
)

// callHold says whether a shard's calls may leave. A replica that has been recovered
// more often than the table knows is of a history that nobody can have released.
func (l *life) callHold(shard replication.Descriptor) journal.CallHold {
	t := l.directory.Table()
	held := t.CallsHeld() || shard.Epoch > t.Locate(shard.Range.Start).Epoch
	return journal.CallHold{Held: held, ReleasedMs: t.CallsReleasedMs, AfterLoss: held || t.CallsReleasedMs != 0 || shard.Epoch > 0}
}
