package replication

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/disk"
	"github.com/keelhaul/keelhaul/internal/ident"
	pb "github.com/keelhaul/keelhaul/internal/replication/replicationpb"
)

// maxOutline keeps a survey's answer small. A log with more terms is described only from a later one on.
const maxOutline = 256

func bounded(o ident.Outline) ident.Outline { return o[max(0, len(o)-maxOutline):] }

// outline describes the log from the term of an entry on.
func (l *raftLog) outline(from uint64) (o ident.Outline) {
	for _, id := range l.terms[l.run(max(from, l.truncated())):] {
		o = o.Add(ident.Entry{Index: id.index, Term: id.term})
	}
	return bounded(o.Add(ident.Entry{Index: l.last, Term: l.lastTerm()}))
}

// outline describes the remnant's log, after what is known of the entries before its applied one.
func (r remnant) outline(before ident.Outline) ident.Outline {
	o := before.Add(ident.Entry{Index: r.Applied.Index, Term: r.Applied.Term})
	for _, e := range r.Unapplied {
		o = o.Add(ident.Entry{Index: e.Index, Term: e.Term})
	}
	return bounded(o)
}

// appliedOutline describes the applied entries of a replica that was set aside, from the last back to any that cannot be read.
func appliedOutline(from *disk.Store, shard ident.Shard, applied uint64) (ident.Outline, error) {
	var truncated pb.Mark
	if err := get(from, rowKey(shard, rowTruncated), &truncated); err != nil {
		return nil, unlessDamage(err)
	}
	var backwards ident.Outline
	add := func(index, term uint64) {
		if n := len(backwards); n > 0 && backwards[n-1].Term == term {
			backwards = backwards[:n-1]
		}
		backwards = append(backwards, ident.Entry{Index: index, Term: term})
	}
	log := &raftLog{db: from, shard: shard}
	r := from.Entries(shard)
	defer r.Close()
	var err error
	for index := applied; index > truncated.Index && err == nil; index-- {
		var e *pb.Entry
		if e, err = log.get(r, index); err == nil {
			add(e.Index, e.Term)
		}
	}
	if err == nil {
		add(truncated.Index, truncated.Term)
	}
	slices.Reverse(backwards)
	return backwards, unlessDamage(err)
}

func unlessDamage(err error) error {
	if disk.IsDamage(err) {
		return nil
	}
	return err
}

func wireOutline(o ident.Outline) (marks []*pb.Mark) {
	for _, e := range o {
		marks = append(marks, &pb.Mark{Index: e.Index, Term: e.Term})
	}
	return marks
}

func outlineOf(marks []*pb.Mark) (o ident.Outline) {
	for _, m := range marks {
		o = append(o, ident.Entry{Index: m.Index, Term: m.Term})
	}
	return o
}
