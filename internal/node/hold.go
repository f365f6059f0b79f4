package node

import (
	"slices"
	"sync/atomic"

	"github.com/keelhaul/keelhaul/internal/cluster/placement"
	"github.com/keelhaul/keelhaul/internal/journal"
	"github.com/keelhaul/keelhaul/internal/replication"
)

// callHold says whether a shard's calls may leave. A replica that has been recovered
// more often than the table knows is of a history that nobody can have released.
func (l *life) callHold(shard replication.Descriptor) journal.CallHold {
	return l.losses.holdOf(l.directory.Table(), shard)
}

func (l *losses) holdOf(t *placement.Table, shard replication.Descriptor) journal.CallHold {
	held := t.CallsHeld() || shard.Epoch > t.Locate(shard.Range.Start).Epoch
	return journal.CallHold{
		Held: held, ReleasedMs: t.CallsReleasedMs, HoldsMs: t.CallHoldsMs, Unsettled: !held && t.CallsUnsettled(),
		Services:  t.ServiceHolds,
		AfterLoss: held || t.CallsReleasedMs != 0 || l.in(t),
	}
}

// losses remembers of one table whether any shard has been recovered or restored, since every turn asks.
// A recovery before cluster version 11 has left no other trace.
type losses struct {
	none, some atomic.Pointer[placement.Table]
}

func (l *losses) in(t *placement.Table) bool {
	switch {
	case l.none.Load() == t:
		return false
	case l.some.Load() == t:
		return true
	case slices.ContainsFunc(t.Shards, func(s placement.Shard) bool { return s.Epoch > 0 }):
		l.some.Store(t)
		return true
	}
	l.none.Store(t)
	return false
}
