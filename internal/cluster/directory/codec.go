package directory

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/cluster/directory/directorypb"
	"github.com/keelhaul/keelhaul/internal/cluster/membership"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
	"github.com/keelhaul/keelhaul/internal/replication"
)

func mapped[A, B any](list []A, f func(A) B) (out []B) {
	for _, a := range list {
		out = append(out, f(a))
	}
	return out
}

func encodeNodes(nodes []ident.Node) []uint64 {
	return mapped(nodes, func(n ident.Node) uint64 { return uint64(n) })
}

func decodeNodes(nodes []uint64) []ident.Node {
	return mapped(nodes, func(n uint64) ident.Node { return ident.Node(n) })
}

func encodeRows(rows placement.Rows) *pb.Update {
	u := &pb.Update{Members: mapped(rows.Members, encodeMember), Shards: mapped(rows.Shards, encodeShard)}
	if s := rows.Settings; s != nil {
		u.Settings = &pb.Settings{
			Stamp: s.Stamp, Cluster: uint64(s.Cluster), ClusterVersion: s.ClusterVersion, History: uint64(s.History),
			Replicas: uint32(s.Replicas), RetentionMs: s.Retention.Milliseconds(),
			Pieces: uint32(s.Pieces), PiecesPerNode: uint32(s.PiecesPerNode), Backup: s.Backup, Restoring: s.Restoring,
			CallsReleased: uint64(s.CallsReleased), CallsReleasedMs: s.CallsReleasedMs, CallHoldsMs: s.CallHoldsMs,
			CallsSettled: uint64(s.CallsSettled), BackupDated: s.BackupDated,
			Ancestor: uint64(s.Ancestor), Changing: uint64(s.Changing), SweptAt: s.SweptAt, LeaptTo: s.LeaptTo,
			DisksNeverRestored: s.DisksNeverRestored, FoundedAt: s.Descent.FoundedAt, TokenFloor: uint64(s.Descent.TokenFloor),
			Ancestors: encodeHistories(s.Descent.Ancestors), Rivals: encodeHistories(s.Descent.Rivals),
			ServiceHolds:   encodeServiceHolds(s.ServiceHolds),
			RetentionSetMs: s.RetentionSet.Milliseconds(), LeastRetentionMs: s.LeastRetention.Milliseconds(),
			Archive: encodeArchiving(s.Archive), Standby: encodeStandby(s.Standby), Unconfirmed: s.Unconfirmed,
		}
	}
	if s := rows.Schemas; s != nil {
		u.Schemas = &pb.Schemas{Stamp: s.Stamp, Record: []byte(s.Record)}
	}
	return u
}

func decodeRows(u *pb.Update) placement.Rows {
	rows := placement.Rows{Members: mapped(u.GetMembers(), decodeMember), Shards: mapped(u.GetShards(), decodeShard)}
	if s := u.GetSettings(); s != nil {
		rows.Settings = &placement.Settings{
			Stamp: s.Stamp, Cluster: ident.Cluster(s.Cluster), ClusterVersion: s.ClusterVersion, History: ident.History(s.History),
			Replicas: int(s.Replicas), Retention: time.Duration(s.RetentionMs) * time.Millisecond,
			Pieces: int(s.Pieces), PiecesPerNode: int(s.PiecesPerNode), Backup: s.Backup, Restoring: s.Restoring,
			CallsReleased: ident.History(s.CallsReleased), CallsReleasedMs: s.CallsReleasedMs, CallHoldsMs: s.CallHoldsMs,
			Ancestor: ident.Cluster(s.Ancestor), Changing: ident.Node(s.Changing), SweptAt: s.SweptAt, LeaptTo: s.LeaptTo,
			DisksNeverRestored: s.DisksNeverRestored, CallsSettled: ident.History(s.CallsSettled), BackupDated: s.BackupDated,
			ServiceHolds:   decodeServiceHolds(s.ServiceHolds),
			RetentionSet:   time.Duration(s.RetentionSetMs) * time.Millisecond,
			LeastRetention: time.Duration(s.LeastRetentionMs) * time.Millisecond,
			Archive:        decodeArchiving(s.Archive),
			Standby:        decodeStandby(s.Standby),
			Unconfirmed:    s.Unconfirmed,
			Descent: placement.Descent{
				Ancestors: decodeHistories(s.Ancestors), Rivals: decodeHistories(s.Rivals), FoundedAt: s.FoundedAt, TokenFloor: ident.Token(s.TokenFloor),
			},
		}
	}
	if s := u.GetSchemas(); s != nil {
		rows.Schemas = &placement.Schemas{Stamp: s.Stamp, Record: string(s.Record)}
	}
	return rows
}

func encodeMember(m placement.Member) *pb.Member {
	return &pb.Member{
		Stamp: m.Stamp, Id: uint64(m.ID), Name: m.Name, Addr: m.Addr, Url: m.URL, Machine: m.Machine, Zone: m.Zone,
		Seat: uint32(m.Seat), State: uint32(m.State), Admitted: m.Admitted, Resolved: uint32(m.Resolved),
	}
}

func decodeMember(m *pb.Member) placement.Member {
	return placement.Member{
		Stamp: m.Stamp, ID: ident.Node(m.Id), Name: m.Name, Addr: m.Addr, URL: m.Url, Machine: m.Machine, Zone: m.Zone,
		Seat: int(m.Seat), State: placement.State(m.State), Admitted: m.Admitted, Resolved: ident.Place(m.Resolved),
	}
}

func encodeShard(s placement.Shard) *pb.Shard {
	return &pb.Shard{
		Stamp: s.Stamp, Id: uint32(s.ID), Start: uint32(s.Range.Start), End: uint32(s.Range.End),
		Generation: s.Generation, Epoch: s.Epoch, Replicas: encodeNodes(s.Replicas), Target: encodeNodes(s.Target),
		SplitTo: uint32(s.SplitTo), Recovering: s.Recovering, FromSetAside: s.FromSetAside, StandIn: uint64(s.StandIn), LogFrom: uint64(s.LogFrom),
		Promised: encodePromise(s.Promised),
	}
}

func decodeShard(s *pb.Shard) placement.Shard {
	return placement.Shard{
		Stamp: s.Stamp, ID: ident.Shard(s.Id), Range: ident.Range{Start: ident.Slice(s.Start), End: ident.Slice(s.End)},
		Generation: s.Generation, Epoch: s.Epoch, Replicas: decodeNodes(s.Replicas), Target: decodeNodes(s.Target),
		SplitTo: ident.Shard(s.SplitTo), Recovering: s.Recovering, FromSetAside: s.FromSetAside, StandIn: ident.Node(s.StandIn), LogFrom: ident.Node(s.LogFrom),
		Promised: decodePromise(s.Promised),
	}
}

func encodePromise(p placement.Promise) *pb.Promise {
	if p == (placement.Promise{}) {
		return nil
	}
	return &pb.Promise{Shard: uint32(p.Shard), Epoch: p.Epoch, LastIndex: p.Last.Index, LastTerm: p.Last.Term, Unreadable: uint32(p.Unreadable)}
}

func decodePromise(p *pb.Promise) placement.Promise {
	return placement.Promise{
		Shard: ident.Shard(p.GetShard()), Epoch: p.GetEpoch(),
		Last: ident.Entry{Index: p.GetLastIndex(), Term: p.GetLastTerm()}, Unreadable: int(p.GetUnreadable()),
	}
}

func encodeReport(r placement.Report) *pb.Report {
	return &pb.Report{
		Shard: uint32(r.Shard), Start: uint32(r.Range.Start), End: uint32(r.Range.End),
		Generation: r.Generation, Epoch: r.Epoch, Voters: encodeNodes(r.Voters), Learners: r.Learners,
		Unreached: encodeNodes(r.Unreached),
	}
}

func decodeReport(r *pb.Report) placement.Report {
	return placement.Report{
		Shard: ident.Shard(r.GetShard()), Range: ident.Range{Start: ident.Slice(r.GetStart()), End: ident.Slice(r.GetEnd())},
		Generation: r.GetGeneration(), Epoch: r.GetEpoch(), Voters: decodeNodes(r.GetVoters()), Learners: r.GetLearners(),
		Unreached: decodeNodes(r.GetUnreached()),
	}
}

func encodeRange(r ident.Range) *pb.Range {
	return &pb.Range{Start: uint32(r.Start), End: uint32(r.End)}
}

func decodeRange(r *pb.Range) ident.Range {
	return ident.Range{Start: ident.Slice(r.GetStart()), End: ident.Slice(r.GetEnd())}
}

func encodeHolding(h placement.Holding) *pb.Holding {
	return &pb.Holding{
		Report: encodeReport(h.Report), LastTerm: h.LastTerm, LastIndex: h.LastIndex, SetAside: h.SetAside, Cut: h.Cut,
		Remnant: h.Remnant, Commit: h.Commit, SplitTo: uint32(h.SplitTo), Doubted: h.Doubted, Unhosted: h.Unhosted,
		Log: encodeOutline(h.Log),
		Bridges: mapped(h.Bridges, func(b ident.Bridge) *pb.Bridge {
			return &pb.Bridge{Range: encodeRange(b.Range), Since: &pb.Mark{Index: b.Since.Index, Term: b.Since.Term}, Until: b.Until}
		}),
		Parents: mapped(h.Parents, func(p ident.ParentLog) *pb.ParentLog {
			return &pb.ParentLog{Shard: uint32(p.Shard), Log: encodeOutline(p.Log)}
		}),
		Unreadable: mapped(h.Unreadable, encodeRange),
	}
}

func decodeHolding(h *pb.Holding) placement.Holding {
	return placement.Holding{
		Report: decodeReport(h.Report), LastTerm: h.LastTerm, LastIndex: h.LastIndex, SetAside: h.SetAside, Cut: h.Cut,
		Remnant: h.Remnant, Commit: h.Commit, SplitTo: ident.Shard(h.SplitTo), Doubted: h.Doubted, Unhosted: h.Unhosted,
		Log: decodeOutline(h.Log),
		Bridges: mapped(h.Bridges, func(b *pb.Bridge) ident.Bridge {
			return ident.Bridge{Range: decodeRange(b.Range), Since: ident.Entry{Index: b.Since.GetIndex(), Term: b.Since.GetTerm()}, Until: b.Until}
		}),
		Parents: mapped(h.Parents, func(p *pb.ParentLog) ident.ParentLog {
			return ident.ParentLog{Shard: ident.Shard(p.Shard), Log: decodeOutline(p.Log)}
		}),
		Unreadable: mapped(h.Unreadable, decodeRange),
	}
}

func encodeOutline(o ident.Outline) []*pb.Mark {
	return mapped(o, func(e ident.Entry) *pb.Mark { return &pb.Mark{Index: e.Index, Term: e.Term} })
}

func decodeOutline(marks []*pb.Mark) ident.Outline {
	return mapped(marks, func(m *pb.Mark) ident.Entry { return ident.Entry{Index: m.Index, Term: m.Term} })
}

func reportOf(d replication.Descriptor) placement.Report {
	return placement.Report{
		Shard: d.Shard, Range: d.Range, Generation: d.Generation, Epoch: d.Epoch,
		Voters: d.Voters(), Learners: d.Moving(),
	}
}

// describedBy returns the row with what the node now says of itself.
func describedBy(row placement.Member, m membership.Member) placement.Member {
	row.ID, row.Name, row.Addr, row.URL, row.Machine, row.Zone = m.ID, m.Name, m.Addr, m.URL, m.Machine, m.Zone
	if m.Willing { // or its disk may be unchecked
		row.Resolved = m.Resolved
	}
	return row
}
