package replication

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/replication/replicationpb"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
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
// It also lists the splits among them, in order.
func appliedOutline(from *disk.Store, shard ident.Shard, applied uint64) (_ ident.Outline, splits []loggedSplit, _ error) {
	var truncated pb.Mark
	if err := get(from, rowKey(shard, rowTruncated), &truncated); err != nil {
		return nil, nil, unlessDamage(err)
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
			if split := splitOf(e); split != nil {
				splits = append(splits, loggedSplit{index, split})
			}
		}
	}
	if err == nil {
		add(truncated.Index, truncated.Term)
	}
	slices.Reverse(backwards)
	slices.Reverse(splits)
	return backwards, splits, unlessDamage(err)
}

// parentLogs finds the logs that lead up to a replica's, among those of its store.
func parentLogs(child Salvageable, all []Salvageable) (parents ident.ParentLogs) {
	for !child.Remnant && child.Log[0].Index == birthIndex {
		lower := slices.DeleteFunc(slices.Clone(all), func(p Salvageable) bool {
			return p.Remnant || p.Epoch != child.Epoch || p.Range.End > child.Range.Start
		})
		i := slices.IndexFunc(lower, func(p Salvageable) bool { return splitAt(p.splits, child.Range.Start) != 0 })
		if i < 0 { // a split has the log truncated as soon as every replica has it
			i = slices.IndexFunc(lower, func(p Salvageable) bool { return p.Range.End == child.Range.Start })
		}
		if i < 0 {
			break
		}
		// If this is only a neighbour, no replica of its shard has the child's slices, so none asks for them.
		parent := lower[i]
		end := max(splitAt(parent.splits, child.Range.Start), parent.Log[0].Index)
		parents, child = slices.Insert(parents, 0, ident.ParentLog{Shard: parent.Shard, Log: parent.Log.UpTo(end)}), parent
		if end == parent.Log[0].Index {
			break
		}
	}
	return parents
}

// splitAt is the index of the entry that split a shard at a slice, or zero. It is the last attempt,
// since a leader makes none before it has applied the one before.
func splitAt(splits []loggedSplit, at ident.Slice) (index uint64) {
	for _, s := range splits {
		if ident.Slice(s.At) == at {
			index = s.index
		}
	}
	return index
}

// splitOff is the index of the entry that takes a slice out of the remnant's shard, or zero.
func (r remnant) splitOff(slice ident.Slice) uint64 {
	var splits []loggedSplit
	for _, e := range r.Unapplied {
		if split := splitOf(e); split != nil && ident.Slice(split.At) <= slice {
			splits = append(splits, loggedSplit{e.Index, split})
		}
	}
	if len(splits) == 0 {
		return 0
	}
	return splitAt(splits, ident.Slice(splits[0].At))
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
