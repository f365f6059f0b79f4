package ident

import (
	"cmp"
	"slices"
)

// An Entry names one entry of a Raft log.
type Entry struct{ Index, Term uint64 }

// Later reports whether a log that ends with e would beat one that ends with the other in an election.
func (e Entry) Later(other Entry) bool {
	return e.Term > other.Term || e.Term == other.Term && e.Index > other.Index
}

// An Outline gives the term of every entry in a stretch of a Raft log. It lists the stretch's
// first entry, the first of each later term, and the last. It is nil if nothing is known.
type Outline []Entry

// Add extends the outline to a later entry. None that begins a term may be left out.
func (o Outline) Add(e Entry) Outline {
	if n := len(o); n > 0 && o[n-1] == e {
		return o
	} else if n > 1 && o[n-1].Term == o[n-2].Term {
		o = o[:n-1] // it was there only as the last
	}
	return append(o, e)
}

// Last is the entry at which the log ends. The outline must not be nil.
func (o Outline) Last() Entry { return o[len(o)-1] }

// Later reports whether o would beat the other in an election. Neither may be nil.
func (o Outline) Later(other Outline) bool { return o.Last().Later(other.Last()) }

func (o Outline) termAt(index uint64) (term uint64) {
	for _, e := range o {
		if e.Index <= index {
			term = e.Term
		}
	}
	return term
}

// Continues reports whether o, a later log of the same group, can bring another up to date. The other's entries
// up to joint, and o's after it, are then exactly o's whole log: in Raft, two logs that have an entry of the same
// index and term agree up to there. The joint is never before committed, so only entries after that are replaced.
func (o Outline) Continues(behind Outline, committed uint64) (joint uint64, ok bool) {
	if len(o) == 0 || len(behind) == 0 {
		return 0, false
	}
	joint, ok = o.meets(behind, committed)
	return joint, ok && joint < o.Last().Index && o.Later(behind)
}

// meets finds an entry that both logs have, and which is not before committed. Neither may be nil.
func (o Outline) meets(behind Outline, committed uint64) (joint uint64, ok bool) {
	joint = max(o[0].Index, behind[0].Index, committed)
	return joint, joint <= min(o.Last().Index, behind.Last().Index) && o.termAt(joint) == behind.termAt(joint)
}

// UpTo is the outline as far as one of its entries.
func (o Outline) UpTo(index uint64) (start Outline) {
	for _, e := range o {
		if e.Index < index {
			start = start.Add(e)
		}
	}
	return start.Add(Entry{index, o.termAt(index)})
}

// A ParentLog is the log of a shard up to the committed entry that split another off it. If the log no
// longer reaches back so far, it is only its first entry. A replica that has that entry has the split too.
type ParentLog struct {
	Shard Shard
	Log   Outline
}

// ParentLogs lead up to the birth of a shard, oldest first. Each but the first is whole, and so is the log of that shard.
type ParentLogs []ParentLog

// Continue is [Outline.Continues] for a replica of one of the parents that has missed the split. It returns the logs
// that are left to replay, the first of them after joint. Since the split is committed, it does not matter how that replica's log ends.
func (parents ParentLogs) Continue(shard Shard, behind Outline, committed uint64) (rest ParentLogs, joint uint64, ok bool) {
	for i, p := range parents {
		if p.Shard == shard && len(p.Log) > 0 && len(behind) > 0 {
			joint, ok = p.Log.meets(behind, committed)
			return parents[i:], joint, ok
		}
	}
	return nil, 0, false
}

// A Bridge says that no entry after Since, up to and with Until, wrote a row of some slices. Both are committed.
type Bridge struct {
	Range Range
	Since Entry
	Until uint64
}

// Bridges are those of one replica.
type Bridges []Bridge

// Joined makes one of each run of bridges that touch or overlap, and puts them in order.
func (bridges Bridges) Joined() (joined Bridges) {
	byStart := func(a, b Bridge) int { return cmp.Compare(a.Range.Start, b.Range.Start) }
	for _, b := range slices.SortedStableFunc(slices.Values(bridges), byStart) {
		if len(joined) == 0 || joined[len(joined)-1].Range.End < b.Range.Start {
			joined = append(joined, b)
			continue
		}
		last := &joined[len(joined)-1]
		last.Range.End, last.Until = max(last.Range.End, b.Range.End), min(last.Until, b.Until)
		if b.Since.Index > last.Since.Index {
			last.Since = b.Since
		}
	}
	return joined
}

// Between joins those that lead from a replica which is behind to a log that does not reach back to it.
func (bridges Bridges) Between(log, behind Outline, committed uint64) Bridges {
	if len(log) == 0 || len(behind) == 0 || committed >= log[0].Index || !log.Later(behind) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(bridges), func(b Bridge) bool {
		matches := b.Since.Index <= behind.Last().Index && behind.termAt(b.Since.Index) == b.Since.Term
		return b.Since.Index > committed && !matches || b.Until < log[0].Index
	}).Joined()
}

// Continue is [Outline.Continues] for a log that does not reach back to the one behind. For those slices, the
// other's entries up to joint, and the log's after the bridge, do all that the whole log did.
func (bridges Bridges) Continue(over Range, log, behind Outline, committed uint64) (_ Bridge, joint uint64, ok bool) {
	for _, b := range bridges.Between(log, behind, committed) {
		if b.Range.Start <= over.Start && over.End <= b.Range.End {
			return b, max(committed, b.Since.Index), true
		}
	}
	return Bridge{}, 0, false
}
