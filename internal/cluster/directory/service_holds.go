package directory

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/cluster/directory/directorypb"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
)

// ChangeServiceHold holds a service or, if the order has a date, ends the hold that began then. It may be repeated.
// It returns once every member that runs has saved the change, with the date of the hold that is then in force.
// Its errors are [*api.Error].
func ChangeServiceHold(ctx context.Context, d *Directory, order api.ServiceHold) (held api.HeldService, _ error) {
	t, err := d.enrolled()
	if err != nil {
		return held, err
	} else if t.ClusterVersion < api.ServiceHoldsVersion {
		return held, api.Errorf(api.CodeConflict, "a service can be held from cluster version %d on, "+
			"so upgrade every node and drop --cluster-version", api.ServiceHoldsVersion)
	}
	change := &pb.ServiceHold{Service: order.Service, SinceMs: order.SinceMs}
	if err := d.order(ctx, t, &pb.Request{Kind: &pb.Request_ServiceHold{ServiceHold: change}}); err != nil {
		return held, err
	}
	t = d.Table()
	ctx, cancel := context.WithTimeout(ctx, callTimeout+2*d.Transport.Slack())
	defer cancel()
	for lacking := memberIDs(t.Members); ; {
		view := d.members.View()
		down := slices.DeleteFunc(slices.Clone(lacking), view.Alive)
		held.Unreached = append(held.Unreached, names(t, down)...)
		lacking = slices.DeleteFunc(lacking, func(n ident.Node) bool { return !view.Alive(n) })
		lacking = d.yetToSave(ctx, lacking, t.Version)
		if len(lacking) == 0 {
			held.ServiceHold = api.ServiceHold{Service: order.Service, SinceMs: t.ServiceHolds.Since(order.Service)}
			return held, nil
		} else if !pause(ctx, settlePoll, nil, nil) {
			const why = "the change is recorded, but %s may not know of it yet; run this again"
			return held, api.Errorf(api.CodeUnavailable, why, nameList(t, lacking))
		}
	}
}

func holdService(t *placement.Table, change *pb.ServiceHold, now time.Time) (rows placement.Rows, _ error) {
	sinceMs, releases := t.ServiceHolds.Since(change.Service), change.SinceMs != 0
	switch {
	case releases == (sinceMs == 0): // a repeat
		return rows, nil
	case releases && change.SinceMs != sinceMs:
		const why = "the service %q has been held again since, and nothing was released; see `keelhaul calls list`"
		return rows, api.Errorf(api.CodeConflict, why, change.Service)
	case !releases && len(t.ServiceHolds.InForce()) >= api.MaxServiceHolds:
		return rows, api.Errorf(api.CodeConflict, "%d services are held, which is the most", api.MaxServiceHolds)
	}
	rows.Settings = new(t.Settings)
	rows.Settings.ServiceHolds = t.ServiceHolds.Toggled(change.Service, now.UnixMilli())
	return rows, nil
}

func encodeServiceHolds(holds api.ServiceHolds) []*pb.ServiceHolds {
	return mapped(slices.Sorted(maps.Keys(holds)), func(service string) *pb.ServiceHolds {
		return &pb.ServiceHolds{Service: service, DatesMs: holds[service]}
	})
}

func decodeServiceHolds(list []*pb.ServiceHolds) api.ServiceHolds {
	if len(list) == 0 {
		return nil
	}
	holds := api.ServiceHolds{}
	for _, h := range list {
		holds[h.Service] = h.DatesMs
	}
	return holds
}
