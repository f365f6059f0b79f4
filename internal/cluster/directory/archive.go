package directory

import (
	"cmp"
	"context"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/cluster/directory/directorypb"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
)

// SetArchiving starts the archive, changes its settings or, if they are zero, stops it. Settings that are
// Followed or Diverged only report that, and any successor. Others that MayBeFollowed report that this is over.
// Yet others that are Uncompared report that, or its end.
// The caller has seen that the cluster's version allows it. Its errors are [*api.Error].
func (d *Directory) SetArchiving(ctx context.Context, a api.Archiving) error {
	request := &pb.Request_Archive{Archive: cmp.Or(encodeArchiving(a), new(pb.Archiving))}
	return d.change(ctx, &pb.Request{Kind: request})
}

func setArchiving(t *placement.Table, asked *pb.Archiving) (rows placement.Rows, _ error) {
	old, next := t.Archive, decodeArchiving(asked)
	switch found := next; {
	case found.Followed || found.Diverged != 0: // by a node, whose other settings may be out of date
		next = old
		if old.On() && old.StartedMs == found.StartedMs {
			next.Followed, next.Successor = old.Followed || found.Followed, cmp.Or(old.Successor, found.Successor)
			if found.Diverged == t.History {
				next.Diverged = found.Diverged
			}
		}
	case found.MayBeFollowed != 0:
		if next = old; old.StartedMs == found.StartedMs && old.MayBeFollowed == found.MayBeFollowed {
			next.MayBeFollowed = 0
		}
	case found.Uncompared != 0:
		if next = old; old.On() && old.StartedMs == found.StartedMs && found.Uncompared == t.History {
			if next.Uncompared = found.Uncompared; found.Compared {
				next.Uncompared = 0
			}
		}
	case old.On() && next.On():
		if err := old.MayBecome(next.Place); err != nil {
			return rows, err
		}
		next.StartedMs, next.Followed, next.Successor = old.StartedMs, old.Followed, old.Successor
		next.Diverged, next.MayBeFollowed, next.Uncompared = old.Diverged, old.MayBeFollowed, old.Uncompared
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
		Place: a.Place, Mark: a.Mark, StartedMs: a.StartedMs, Followed: a.Followed, Successor: a.Successor,
		KeepMs: a.KeepMs, BaseEveryMs: a.BaseEveryMs, CutEveryMs: a.CutEveryMs, Diverged: uint64(a.Diverged),
		MayBeFollowed: uint64(a.MayBeFollowed), Uncompared: uint64(a.Uncompared), Compared: a.Compared,
	}
}

func decodeArchiving(a *pb.Archiving) api.Archiving {
	if a.GetPlace() == "" {
		return api.Archiving{}
	}
	return api.Archiving{
		Place: a.Place, Mark: a.Mark, StartedMs: a.StartedMs, Followed: a.Followed, Successor: a.Successor,
		Diverged: ident.History(a.Diverged), MayBeFollowed: ident.History(a.MayBeFollowed),
		Uncompared: ident.History(a.Uncompared), Compared: a.Compared,
		ArchiveSchedule: api.ArchiveSchedule{KeepMs: a.KeepMs, BaseEveryMs: a.BaseEveryMs, CutEveryMs: a.CutEveryMs},
	}
}
