package directory

import (
	"cmp"
	"context"

	"github.com/keelhaul/keelhaul/internal/base/api"
	pb "github.com/keelhaul/keelhaul/internal/cluster/directory/directorypb"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
)

// SetArchiving starts the archive, changes its settings or, if they are zero, stops it.
// The caller has seen that the cluster's version allows it. Its errors are [*api.Error].
func (d *Directory) SetArchiving(ctx context.Context, a api.Archiving) error {
	request := &pb.Request_Archive{Archive: cmp.Or(encodeArchiving(a), new(pb.Archiving))}
	return d.change(ctx, &pb.Request{Kind: request})
}

func setArchiving(t *placement.Table, asked *pb.Archiving) (rows placement.Rows, _ error) {
	old, next := t.Archive, decodeArchiving(asked)
	if next.Successor != "" && next.StartedMs != old.StartedMs { // a late report, of an archive that has been stopped
		return rows, nil
	}
	if old.On() && next.On() {
		if err := old.MayBecome(next.Place); err != nil {
			return rows, err
		}
		next.StartedMs, next.Successor = old.StartedMs, cmp.Or(old.Successor, next.Successor)
	}
	if next != old {
		rows.Settings = new(t.Settings)
		rows.Settings.Archive = next
	}
	return rows, nil
}

func encodeArchiving(a api.Archiving) *pb.Archiving {
	if !a.On() {
		return nil
	}
	return &pb.Archiving{
		Place: a.Place, Mark: a.Mark, StartedMs: a.StartedMs, Successor: a.Successor,
		KeepMs: a.KeepMs, BaseEveryMs: a.BaseEveryMs, CutEveryMs: a.CutEveryMs,
	}
}

func decodeArchiving(a *pb.Archiving) api.Archiving {
	if a.GetPlace() == "" {
		return api.Archiving{}
	}
	return api.Archiving{
		Place: a.Place, Mark: a.Mark, StartedMs: a.StartedMs, Successor: a.Successor,
		ArchiveSchedule: api.ArchiveSchedule{KeepMs: a.KeepMs, BaseEveryMs: a.BaseEveryMs, CutEveryMs: a.CutEveryMs},
	}
}
