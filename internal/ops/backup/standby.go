package backup

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/keelhaul/keelhaul/internal/archive"
	"github.com/keelhaul/keelhaul/internal/base/api"
)

// StandbyInit completes the request that founds a standby of the archive in a place. The shape has its nodes
// and replicas. The nodes do all the rest, so this reads only the newest cut's record.
func StandbyInit(ctx context.Context, a *archive.Archive, place string, delay time.Duration,
	shape api.Init) (api.Init, error) {
	newest, err := a.Newest(ctx)
	switch {
	case err != nil:
		return shape, err
	case newest.Seal != nil:
		return shape, fmt.Errorf("cluster %v has been promoted from that archive, which has ended; "+
			"found a standby of the successor's archive, or restore this one with --at", newest.Seal.Successor)
	case delay >= newest.Schedule.Keep():
		return shape, fmt.Errorf("the delay must be less than the archive's --keep of %v", newest.Schedule.Keep())
	}
	cut, err := a.CutAt(ctx, archive.Latest)
	if err != nil {
		return shape, err
	}
	origin, err := a.Origin(ctx, cut)
	if err = cmp.Or(err, cut.CheckWhole()); err != nil {
		return shape, err
	}
	var recoveries uint32
	for _, g := range cut.Generations {
		recoveries = max(recoveries, g.Recoveries)
	}
	shape.RetentionMs = cmp.Or(origin.FirstRetentionMs, origin.RetentionMs)
	shape.Restore = restoreOf(origin, "standby-"+origin.Cluster, recoveries, 0)
	shape.Restore.Standby = api.Standby{
		Place: place, Primary: origin.Cluster, BeganMs: cut.Began.UnixMilli(), DelayMs: delay.Milliseconds(),
		Edges: cut.Edges(),
	}
	return shape, nil
}
