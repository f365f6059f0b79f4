package host

import (
	"sync/atomic"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// progress is what has become of a shard's appends on this node. Unlike all else it
// outlives a session, since a shard that saves nothing may have one after another.
type progress struct {
	unsaved atomic.Int64
	saved   atomic.Uint64
	lost    atomic.Bool // one was, since the last look
}

func (p *progress) settle(appends int, err error) {
	if p.unsaved.Add(-int64(appends)); err == nil {
		p.saved.Add(uint64(appends))
	} else {
		p.lost.Store(true)
	}
}

func (h *Host) progressOf(shard ident.Shard) *progress {
	p, _ := h.progress.LoadOrStore(shard, new(progress))
	return p.(*progress)
}

// Progress tells, for each shard that this node has hosted, how many turns and asides it has
// saved, and whether any are unsaved or were lost since the last call. It is for one caller.
func (h *Host) Progress(tell func(shard ident.Shard, saved uint64, waiting bool)) {
	for shard, value := range h.progress.Range {
		p := value.(*progress)
		tell(shard.(ident.Shard), p.saved.Load(), p.lost.Swap(false) || p.unsaved.Load() > 0)
	}
}
