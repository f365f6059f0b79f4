package shipping

import (
	"math"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// keepAtMost is how long a log is kept for an archive that takes none of it. A log has what erasures have
// removed from the rows, and cannot be purged while it is kept.
const keepAtMost = 6 * time.Hour

// keeper says how much of each log the archive still needs. Every replica keeps that, since it may be the next
// to lead. Nothing is saved: a node that has not heard of a shard keeps all that it has.
type keeper struct {
	mu      sync.Mutex
	started int64 // of the archive that shipped is about
	shipped map[ident.Shard]kept
}

type kept struct {
	index uint64
	since time.Time
}

// archived is the last entry of a shard that need not be kept.
func (k *keeper) archived(settings api.Archiving, shard ident.Shard) uint64 {
	if !settings.On() {
		return math.MaxUint64
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.follow(settings)
	known, ok := k.shipped[shard]
	if !ok {
		k.shipped[shard] = kept{since: time.Now()}
	} else if time.Since(known.since) > keepAtMost {
		return math.MaxUint64
	}
	return known.index
}

// hear takes a recorder's word. An old one's only has more kept, until the next.
func (k *keeper) hear(settings api.Archiving, shipped map[ident.Shard]uint64) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.follow(settings)
	for shard, index := range shipped {
		if index != k.shipped[shard].index {
			k.shipped[shard] = kept{index, time.Now()}
		}
	}
}

func (k *keeper) follow(settings api.Archiving) {
	if k.shipped == nil || k.started != settings.StartedMs {
		k.started, k.shipped = settings.StartedMs, map[ident.Shard]kept{}
	}
}
