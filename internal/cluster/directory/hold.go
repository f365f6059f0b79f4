package directory

import (
	"context"
	"slices"
	"strconv"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/cluster/directory/directorypb"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
)

// ReleaseCalls ends a hold. It may be repeated, as to settle the books later. Its errors are [*api.Error].
func (d *Directory) ReleaseCalls(ctx context.Context, order api.ReleaseCalls) error {
	history, err := strconv.ParseUint(order.Hold, 16, 64)
	if err != nil {
		return api.Errorf(api.CodeInvalid, "a release must name its hold, as `keelhaul calls list` shows it, and %.40q is none", order.Hold)
	}
	if t := d.Table(); order.Settled && t != nil && t.ClusterVersion >= api.UnsettledVersion {
		return d.change(ctx, &pb.Request{Kind: &pb.Request_SettleCalls{SettleCalls: history}})
	}
	return d.change(ctx, &pb.Request{Kind: &pb.Request_ReleaseCalls{ReleaseCalls: history}})
}

func (c *controller) releaseCalls(t *placement.Table, history uint64, settled bool) (rows placement.Rows, _ error) {
	switch {
	case ident.History(history) != t.History:
		return rows, api.Errorf(api.CodeConflict, "the cluster's latest hold is not %v, and nothing was released: another restore or recovery may have followed; see `keelhaul calls list` again", ident.History(history))
	case !t.CallsHeld():
		if settled && t.CallsUnsettled {
			rows.Settings = new(t.Settings)
			rows.Settings.CallsUnsettled = false
		}
		return rows, nil
	case t.Restoring || slices.ContainsFunc(t.Shards, func(s placement.Shard) bool { return s.Recovering }):
		return rows, api.Errorf(api.CodeConflict, "some shards have yet to be restored or recovered, so nobody can have seen their calls; nothing was released")
	}
	rows.Settings = new(t.Settings)
	c.endHold(rows.Settings)
	rows.Settings.CallsUnsettled = !settled && t.ClusterVersion >= api.UnsettledVersion
	return rows, nil
}

func (c *controller) endHold(s *placement.Settings) {
	now, _ := c.members.Time()
	s.CallsReleased, s.CallsReleasedMs = s.History, now.UnixMilli()
}

// mayHaveHeldUndated reports whether a backup's cluster had had a restore or a recovery, before the dates of holds
// were kept. Its calls may then have been held, since a date that nobody knows.
func mayHaveHeldUndated(r *api.Restore) bool {
	return r.ClusterVersion < placement.HoldDatesVersion && r.Recoveries > api.RecoveriesPerRestore
}
