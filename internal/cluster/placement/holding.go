package placement

import (
	"cmp"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// maxParts bounds the shards that one may become in a recovery. Shards never merge again.
const maxParts = 65

// A Holding is one replica that a survivor has, and how far its log reaches.
type Holding struct {
	Report
	LastTerm, LastIndex uint64
	Commit              uint64 // as far as it knows
	// Log is the end of its log. It is nil unless every node can replay one.
	Log ident.Outline
	// Parents are the logs that lead up to Log on a store that was set aside. They are nil unless every node can replay them.
	Parents ident.ParentLogs
	// Bridges lead up to Log too, each for some of the Unreadable slices.
	Bridges ident.Bridges
	// SplitTo, unless zero, is the upper half of a split that is in its log, and may yet be committed.
	SplitTo ident.Shard
	// Remnant says that it is only some slices of a replica, and takes part in no group.
	Remnant bool
	// Unhosted says that it has not seen its shard get a first host. In a restored cluster it may then have only some of the backup's rows.
	Unhosted bool

	// SetAside says that it is on a condemned store, and so counts for no majority. Such a
	// store may be Cut short of its last writes, and may have lost some slices altogether.
	SetAside, Cut bool
	Unreadable    []ident.Range
	// Doubted says that the store was set aside as out of date, so its log may be of another history.
	Doubted bool
}

// survivor is a holding, and whose it is.
type survivor struct {
	*Holding
	node ident.Node
}

// Covers reports whether it has all of a shard's slices.
func (h *Holding) Covers(s *Shard) bool {
	return h.Range.Start <= s.Range.Start && s.Range.End <= h.Range.End
}

// Lost counts the slices of a range that cannot be read.
func (h *Holding) Lost(within ident.Range) (slices int) {
	for _, r := range h.Unreadable {
		slices += max(0, int(min(r.End, within.End))-int(max(r.Start, within.Start)))
	}
	return slices
}

// compareLogs is positive if h's goes further. The logs of one shard compare as in a Raft
// election. Those of two do not, but the shard that was split off has the later generations.
func (h *Holding) compareLogs(o *Holding) int {
	if h.Shard != o.Shard {
		return cmp.Or(cmp.Compare(h.Epoch, o.Epoch), cmp.Compare(h.Generation, o.Generation))
	}
	return cmp.Or(cmp.Compare(h.Epoch, o.Epoch), cmp.Compare(h.LastTerm, o.LastTerm), cmp.Compare(h.LastIndex, o.LastIndex))
}

// compareDoubt is positive if only o is doubted. It breaks ties, since logs of two histories may end alike.
func (h *Holding) compareDoubt(o *Holding) int {
	switch {
	case h.Doubted == o.Doubted:
		return 0
	case o.Doubted:
		return 1
	}
	return -1
}

// Better reports whether h is the one to restart some slices from, if all must come from one.
func (h *Holding) Better(o *Holding, within ident.Range) bool {
	lost, otherLost, all := h.Lost(within), o.Lost(within), int(within.End-within.Start)
	// Within a term, a few turns more are not worth the loss of whole actors.
	sameTerm := h.Shard == o.Shard && h.Epoch == o.Epoch && h.LastTerm == o.LastTerm
	if lost != otherLost && (sameTerm || max(lost, otherLost) == all) {
		return lost < otherLost
	}
	return cmp.Or(h.compareLogs(o), cmp.Compare(otherLost, lost), h.compareDoubt(o)) > 0
}

// A source is some slices, and what they restart from. That is zero if nothing survives.
type source struct {
	slices ident.Range
	from   survivor
	donor  survivor // unless zero, its log is replayed on from's rows
}

// donorFor finds the first holding that was set aside and whose log continues that of h. It is zero if there is none.
// A log and rows of two histories would make a third, so neither may be doubted.
func donorFor(h survivor, part ident.Range, among []survivor) survivor {
	for _, f := range among {
		if f.continues(h.Holding, part) && f.SetAside && !f.Doubted && !h.Doubted && f.Epoch == h.Epoch {
			return f
		}
	}
	return survivor{}
}

// continues reports whether h has all the entries that another lacks for those slices. That one may have missed the split that made h's shard.
func (h *Holding) continues(behind *Holding, part ident.Range) (ok bool) {
	if h.Shard == behind.Shard {
		if _, ok = h.Log.Continues(behind.Log, behind.Commit); !ok {
			_, _, ok = h.Bridges.Continue(part, h.Log, behind.Log, behind.Commit)
		}
	} else {
		_, _, ok = h.Parents.Continue(behind.Shard, behind.Log, behind.Commit)
	}
	return ok
}

// sources gives each slice to the furthest holding that can read it. Where the furthest of all is
// damaged, no single one has everything that survives, and no node can send another a part of a shard.
// So the shard is cut at the edges of the damage, and each part restarts as a shard of its own.
// A part that comes from a holding which is behind gets the rest of its log from the damaged one, if that fits.
func sources(whole ident.Range, usable []survivor) (parts []source) {
	if len(usable) == 0 {
		return []source{{slices: whole}}
	}
	usable = slices.Clone(usable)
	slices.SortStableFunc(usable, func(a, b survivor) int {
		return cmp.Or(b.compareLogs(a.Holding), cmp.Compare(a.Lost(whole), b.Lost(whole)), b.compareDoubt(a.Holding))
	})
	edges := []ident.Slice{whole.Start, whole.End}
	for _, f := range usable {
		for _, r := range f.Unreadable {
			edges = append(edges, min(max(r.Start, whole.Start), whole.End), min(max(r.End, whole.Start), whole.End))
		}
	}
	slices.Sort(edges)
	edges = slices.Compact(edges)
	for i := range len(edges) - 1 {
		part := ident.Range{Start: edges[i], End: edges[i+1]}
		from := usable[max(0, slices.IndexFunc(usable, func(f survivor) bool { return f.Lost(part) == 0 }))]
		donor := donorFor(from, part, usable)
		if n := len(parts); n > 0 && parts[n-1].from == from && parts[n-1].donor == donor {
			parts[n-1].slices.End = part.End
		} else {
			parts = append(parts, source{part, from, donor})
		}
	}
	if 0 < len(parts) && len(parts) <= maxParts {
		return cutAtBridges(parts, usable)
	}
	best := usable[0]
	for _, f := range usable {
		if f.Lost(whole) == 0 && donorFor(f, whole, usable[:1]).Holding != nil {
			return []source{{whole, f, usable[0]}} // which loses nothing
		}
		if f.Better(best.Holding, whole) {
			best = f
		}
	}
	return []source{{whole, best, donorFor(best, whole, usable)}}
}

// cutAtBridges saves what it can of the parts that have no donor. A gap in a log may have written only some of their
// slices, and each run of the others becomes a part, if the log may have more for it. The widest come first.
func cutAtBridges(parts []source, usable []survivor) []source {
	var runs []source
	for _, p := range parts {
		for _, f := range usable {
			for _, b := range f.Bridges.Between(f.Log, p.from.Log, p.from.Commit) {
				run := ident.Range{Start: max(b.Range.Start, p.slices.Start), End: min(b.Range.End, p.slices.End)}
				if p.donor.Holding == nil && run.Start < run.End && b.Until < f.LastIndex {
					runs = append(runs, source{slices: run, from: p.from, donor: f})
				}
			}
		}
	}
	slices.SortStableFunc(runs, func(a, b source) int {
		return cmp.Compare(b.slices.End-b.slices.Start, a.slices.End-a.slices.Start)
	})
	for _, run := range runs {
		i := slices.IndexFunc(parts, func(p source) bool { return p.slices.Contains(run.slices.Start) })
		before, after := parts[i], parts[i]
		before.slices.End, after.slices.Start = run.slices.Start, run.slices.End
		cut := slices.DeleteFunc([]source{before, run, after}, func(p source) bool { return p.slices.Start == p.slices.End })
		fits := parts[i].donor.Holding == nil && run.slices.End <= parts[i].slices.End && len(parts)-1+len(cut) <= maxParts
		if fits && donorFor(run.from, run.slices, []survivor{run.donor}).Holding != nil {
			parts = slices.Replace(parts, i, i+1, cut...)
		}
	}
	return parts
}

// rescue says what restarting from the source keeps, beside all the holdings of its slices.
func (p source) rescue(all []survivor, survives func(ident.Node) bool) Rescue {
	from := p.from.Holding
	r := Rescue{Keeper: p.from.node, From: from}
	var committed uint64
	for _, f := range all {
		further := from == nil || f.compareLogs(from) > 0
		if further && !survives(f.node) {
			r.Unusable = append(r.Unusable, f.node)
		}
		if from != nil && from.Doubted && (!f.SetAside || !f.Doubted && f.Lost(p.slices) == 0) && survives(f.node) {
			r.Rival = f.node
		}
		if from != nil && !f.SetAside && f.node != r.Keeper && !slices.Contains(r.Overwrites, f.node) {
			r.Overwrites = append(r.Overwrites, f.node)
		}
		if from != nil && f.Holding != from && f.Cut && f.Epoch >= from.Epoch && !slices.Contains(r.CutShort, f.node) {
			r.CutShort = append(r.CutShort, f.node)
		}
		if from == nil || f.Shard != from.Shard || f.Epoch != from.Epoch {
			if from != nil && further && survives(f.node) { // the two logs need have no entry in common
				r.Forgone = max(r.Forgone, f.LastIndex)
			}
			continue
		}
		if !further && !f.Doubted && f.Commit > from.LastIndex && survives(f.node) {
			r.Forked = f.node
		}
		shared := from.LastIndex
		if further && f.LastTerm != from.LastTerm {
			shared = from.Commit // the two logs may differ after that
		}
		committed = max(committed, min(f.Commit, shared))
		if further && survives(f.node) {
			r.Forgone = max(r.Forgone, f.LastIndex-min(f.LastIndex, shared))
		}
	}
	if from != nil {
		r.Unconfirmed = from.LastIndex - committed
	}
	if p.donor.Holding != nil { // it ends up with the donor's log
		log := source{slices: p.slices, from: p.donor}.rescue(all, survives)
		r.Donor, r.LogFrom, r.Forked = p.donor.Holding, p.donor.node, cmp.Or(r.Forked, log.Forked)
		r.Forgone, r.Unconfirmed, r.Unusable = log.Forgone, log.Unconfirmed, log.Unusable
	}
	return r
}
