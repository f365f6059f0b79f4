package host

import (
	"context"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/journal"
)

// Mark moves a shard into a backup epoch, so that each of its replicas takes a cut.
func (h *Host) Mark(ctx context.Context, m api.Mark) (api.Marked, error) {
	sh := h.shardOf(m.Slice)
	if sh == nil {
		return api.Marked{}, ErrNotHost
	}
	epoch, err := sh.session.Mark(ctx, m.Epoch)
	if err == journal.ErrScanning {
		return api.Marked{}, err
	} else if err != nil {
		return api.Marked{}, ErrLost
	}
	return api.Marked{End: sh.session.Range().End, Epoch: epoch}, nil
}
