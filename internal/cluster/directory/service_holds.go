package directory

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/cluster/directory/directorypb"
	"github.com/keelhaul/keelhaul/internal/cluster/membership"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
)

// ChangeServiceHold holds a service or, if the order has a date, ends the hold that began then. It may be repeated.
// It returns the date of the hold that is then in force. Its errors are [*api.Error].
//
// Once it has returned a hold, no node begins an attempt. Each has saved the hold, or else a quorum has had it for longer
// than a lease. Any lease then rests on a contact that brought [RequiredForCalls], and no node calls with less than that.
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
	held.ServiceHold = api.ServiceHold{Service: order.Service, SinceMs: t.ServiceHolds.Since(order.Service)}
	ctx, cancel := context.WithTimeout(ctx, membership.LeaseOutlasted+callTimeout+2*d.Transport.Slack())
	defer cancel()
	for lacking := memberIDs(t.Members); ; {
		lacking = nudgeLiving(ctx, d, lacking, t.Version)
		saved := t.Quorum(func(n ident.Node) bool { return !slices.Contains(lacking, n) })
		// A node that misses a release only keeps its calls for longer.
		if len(lacking) == 0 || saved && (held.SinceMs == 0 || d.holdSaved.outlastsLeases(t.Settings.Stamp)) {
			held.Unreached = names(t, lacking)
			return held, nil
		} else if !pause(ctx, settlePoll, nil, nil) {
			const why = "the change is recorded, but %s may not know of it yet; run this again"
			return api.HeldService{}, api.Errorf(api.CodeUnavailable, why, nameList(t, lacking))
		}
	}
}

// nudgeLiving is [Directory.yetToSave], but does not wait long for a node that hangs, or at all for one that is down.
func nudgeLiving(ctx context.Context, d *Directory, nodes []ident.Node, version uint64) (lacking []ident.Node) {
	ctx, cancel := context.WithTimeout(ctx, 10*settlePoll+2*d.Transport.Slack())
	defer cancel()
	view := d.members.View()
	down := slices.DeleteFunc(slices.Clone(nodes), view.Alive)
	living := slices.DeleteFunc(slices.Clone(nodes), func(n ident.Node) bool { return !view.Alive(n) })
	return append(down, d.yetToSave(ctx, living, version)...)
}

// quorumSave remembers since when a quorum is known to have a version of the table, so that a repeated order waits on.
type quorumSave struct {
	mu      sync.Mutex
	version uint64
	at      time.Time
}

// outlastsLeases is told that a quorum has that version. It reports whether every lease from before that has ended.
func (q *quorumSave) outlastsLeases(version uint64) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	if version > q.version {
		q.version, q.at = version, time.Now()
	}
	return time.Since(q.at) >= membership.LeaseOutlasted
}

// RequiredForCalls is the version of the table that has all holds of services which are in force, or zero if there are none.
func RequiredForCalls(t *placement.Table) uint64 {
	if t == nil || len(t.ServiceHolds.InForce()) == 0 {
		return 0
	}
	return t.Settings.Stamp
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
