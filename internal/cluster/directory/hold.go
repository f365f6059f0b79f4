package directory

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"time"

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
	request := &pb.Request{Kind: &pb.Request_ReleaseCalls{ReleaseCalls: history}}
	switch t := d.Table(); {
	case order.AllLosses && !order.Settled:
		return api.Errorf(api.CodeInvalid, `"all_losses" needs "settled"`)
	case order.Settled && t != nil && t.ClusterVersion < api.UnsettledVersion:
		return api.Errorf(api.CodeConflict, "nothing was done, since the books can be settled only from cluster "+
			"version %d on; upgrade every node and drop --cluster-version", api.UnsettledVersion)
	case order.AllLosses:
		request.Kind = &pb.Request_SettleAllLosses{SettleAllLosses: history}
	case order.Settled:
		request.Kind = &pb.Request_SettleCalls{SettleCalls: history}
	}
	return d.change(ctx, request)
}

// releaseCalls takes any of the three requests that end a hold.
func releaseCalls(t *placement.Table, r *pb.Request, now time.Time) (rows placement.Rows, _ error) {
	settles := ident.History(cmp.Or(r.GetSettleCalls(), r.GetSettleAllLosses()))
	history := cmp.Or(settles, ident.History(r.GetReleaseCalls()))
	recovering := slices.ContainsFunc(t.Shards, func(s placement.Shard) bool { return s.Recovering })
	switch {
	case history != t.History:
		return rows, api.Errorf(api.CodeConflict, "the cluster's latest hold is not %v, and nothing was released: "+
			"another restore or recovery may have followed; see `keelhaul calls list` again", history)
	case !t.CallsHeld() && (settles == 0 || !t.CallsUnsettled()): // a repeat
		return rows, nil
	case r.GetSettleCalls() != 0 && t.HasEarlierLosses():
		return rows, api.Errorf(api.CodeConflict, "nothing was done, since the cluster has had an earlier restore or "+
			"recovery, whose lost calls may come again too; see `keelhaul calls settle --help`")
	case t.CallsHeld() && (t.Restoring || recovering):
		return rows, api.Errorf(api.CodeConflict, "some shards have yet to be restored or recovered, "+
			"so nobody can have seen their calls; nothing was released")
	}
	rows.Settings = new(t.Settings)
	rows.Settings.CallsSettled = settles
	if t.CallsHeld() {
		rows.Settings.CallsReleased, rows.Settings.CallsReleasedMs = history, now.UnixMilli()
	}
	return rows, nil
}

// mayHaveHeldUndated reports whether a backup's cluster had had a restore or a recovery, before the dates of holds
// were kept. Its calls may then have been held, since a date that nobody knows.
func mayHaveHeldUndated(r *api.Restore) bool {
	return r.ClusterVersion < placement.HoldDatesVersion && r.Recoveries > api.RecoveriesPerRestore
}
