package shipping

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/archive"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/replication"
)

// draft is the next record. It is told how the shards stand, decides what each is to ship, is told what they
// did, and decides whether that makes a cut. It does no I/O.
type draft struct {
	archive.Record
	standings []standing
	// epoch, unless zero, is one that no shard had reached before this round, and that all have now.
	epoch uint64
	newID func() uint64
	// forked has the shards whose logs lack what the archive has.
	forked []ident.Shard
}

// newDraft goes on from the newest record, which is empty if there is none.
func newDraft(last *archive.Record, standings []standing, epoch uint64, newID func() uint64) *draft {
	return &draft{standings: standings, epoch: epoch, newID: newID, Record: archive.Record{
		Number: last.Number + 1, Previous: last.Digest, Began: last.Began, Cut: last.Cut, Seals: last.Seals,
		Followed: last.Followed, Generations: slices.Clone(last.Generations), Births: slices.Clone(last.Births),
	}}
}

// latest keeps each shard's furthest standing, in the order of the slices.
func latest(standings []standing) []standing {
	slices.SortFunc(standings, func(a, b standing) int {
		return cmp.Or(cmp.Compare(a.Range.Start, b.Range.Start), cmp.Compare(a.Shard, b.Shard),
			cmp.Compare(b.Recoveries, a.Recoveries), cmp.Compare(b.Applied.Index, a.Applied.Index))
	})
	return slices.CompactFunc(standings, func(a, b standing) bool { return a.Shard == b.Shard })
}

// gap finds the first slice that is not in exactly one of the [latest] standings. It is [ident.Slices] if none is.
func gap(standings []standing) (next ident.Slice) {
	for _, s := range standings {
		if s.Range.Start != next {
			return min(next, s.Range.Start)
		}
		next = s.Range.End
	}
	return next
}

// unready says why the [latest] standings are not those of a cluster that can be cut, if they are not.
func unready(standings []standing) string {
	if slice := gap(standings); slice < ident.Slices {
		return fmt.Sprintf("no leader has answered for the shard of slice %d", slice)
	}
	for _, s := range standings {
		if !s.Hosted {
			return fmt.Sprintf("shard %d has no host, or is still scanning its mail after a recovery", s.Shard)
		}
	}
	return ""
}

// plan gives each shard a generation if it can, and returns the orders by node.
func (d *draft) plan(now time.Time) map[ident.Node][]order {
	complete := gap(d.standings) == ident.Slices
	d.Generations = slices.DeleteFunc(d.Generations, func(g archive.Generation) bool {
		s := d.standing(g.Shard)
		return s == nil && complete || s != nil && s.Recoveries != g.Recoveries
	})
	// Those that go on from a parent come first, since others may have split from them in turn.
	for _, s := range d.standings {
		d.beginAtBirth(s)
	}
	d.beginAfresh()
	if complete { // any that are left were refused, or their logs are gone
		d.Births = nil
	}

	orders := map[ident.Node][]order{}
	for _, s := range d.standings {
		g := d.Generation(s.Shard)
		if g == nil {
			continue
		}
		o := order{Shard: s.Shard, Generation: g.ID, Recoveries: g.Recoveries, After: g.Shipped, Through: s.Applied}
		o.WantsBase = s.Hosted
		if g.Source != nil {
			o.Replaces = g.Source.Base.Name
			o.WantsBase = s.Hosted && now.Sub(g.Source.Base.Time).Abs() >= d.Schedule.BaseEvery()
		}
		orders[s.node] = append(orders[s.node], o)
	}
	return orders
}

// probe returns orders that ship nothing, and only show whether each log has what the archive has.
func (d *draft) probe() map[ident.Node][]order {
	orders := map[ident.Node][]order{}
	for _, s := range d.standings {
		if g := d.Generation(s.Shard); g != nil && g.Recoveries == s.Recoveries {
			o := order{Shard: s.Shard, Generation: g.ID, Recoveries: g.Recoveries, After: g.Shipped, Through: g.Shipped}
			if s.Applied.Index < g.Shipped.Index {
				o.Through = s.Applied
			}
			orders[s.node] = append(orders[s.node], o)
		}
	}
	return orders
}

// evidence fails if the shards have shown that the cluster is an old copy.
func (d *draft) evidence() error {
	if len(d.forked) == 0 {
		return nil
	}
	return divergedf("it has entries that %d of the shards lack, such as shard %d, and no recovery gave those up",
		len(d.forked), slices.Min(d.forked))
}

func (d *draft) standing(shard ident.Shard) *standing {
	if i := slices.IndexFunc(d.standings, func(s standing) bool { return s.Shard == shard }); i >= 0 {
		return &d.standings[i]
	}
	return nil
}

// beginAtBirth lets a new shard go on from its parent's base and log, so that a split costs no base and no cut.
// Only the split that took effect has the sum with which the new log begins. A leader that has been copied since
// does not know that sum, and the replica that lends it the first entries checks it.
func (d *draft) beginAtBirth(s standing) {
	i := slices.IndexFunc(d.Births, func(b archive.Birth) bool {
		return b.Shard == s.Shard && b.Recoveries == s.Recoveries && (!s.Start.AtBirth() || b.Sum() == s.Start.Sum)
	})
	if i < 0 || d.Generation(s.Shard) != nil {
		return
	}
	b := d.Births[i]
	d.Generations = append(d.Generations, archive.Generation{
		ID: d.newID(), Shard: s.Shard, Recoveries: s.Recoveries, Start: b.Start, End: b.End,
		Shipped: replication.Position{Sum: b.Sum()}.Born(), Source: &b.Source,
	})
}

// beginAfresh gives the other shards a generation that needs a base. One that may yet
// be found to be born of an archived log waits for that log to be shipped as far as the split.
func (d *draft) beginAfresh() {
	for _, s := range d.standings {
		mayBeParent := func(g archive.Generation) bool {
			return g.Source != nil && g.Recoveries == s.Recoveries && g.Range().Contains(s.Range.Start)
		}
		if d.Generation(s.Shard) != nil || slices.ContainsFunc(d.Generations, mayBeParent) {
			continue
		}
		d.Generations = append(d.Generations, archive.Generation{
			ID: d.newID(), Shard: s.Shard, Recoveries: s.Recoveries, Start: s.Range.Start, End: s.Range.End,
			Shipped: s.Applied,
		})
	}
}

// absorb takes in what a node has done. It returns the shards whose generations have ended.
func (d *draft) absorb(a answer) (broken []ident.Shard) {
	d.Segments = append(d.Segments, a.Segments...)
	d.Trouble = cmp.Or(d.Trouble, a.Trouble)
	for _, r := range a.Results {
		g, s := d.Generation(r.Shard), d.standing(r.Shard)
		if r.Forked {
			d.forked = append(d.forked, r.Shard)
			continue
		} else if r.Broken {
			broken = append(broken, r.Shard)
			d.Generations = slices.DeleteFunc(d.Generations,
				func(g archive.Generation) bool { return g.Shard == r.Shard })
			continue
		}
		if g.Source != nil {
			for _, f := range r.Forks {
				parents := append(slices.Clone(g.Source.Parents), archive.Parent{Generation: g.ID, Until: f.After})
				source := archive.Source{Base: g.Source.Base, Parents: parents}
				d.Births = append(d.Births, archive.Birth{
					Shard: f.Right, Recoveries: g.Recoveries, Start: f.At, End: g.End, Source: source,
				})
			}
		}
		if g.Shipped = r.Shipped; g.Shipped == s.Applied {
			g.Start, g.End = s.Range.Start, s.Range.End
		}
		// A base beyond the shipped entries could yet be left on a fork. One in the new epoch is after its cut.
		if b := r.Base; b != nil && b.At.Index <= g.Shipped.Index && (d.epoch == 0 || b.Epoch < d.epoch) {
			g.Source = &archive.Source{Base: *b}
		}
	}
	return broken
}

// finish makes the cut of the draft's epoch, if every shard can be rebuilt as far as that.
func (d *draft) finish(from, until time.Time) {
	slices.SortFunc(d.Generations, func(a, b archive.Generation) int { return cmp.Compare(a.Start, b.Start) })
	if d.epoch == 0 {
		return
	}
	lagging, baseless := 0, 0
	for _, s := range d.standings {
		if g := d.Generation(s.Shard); g == nil || g.Shipped != s.Applied {
			lagging++
		} else if g.Source == nil {
			baseless++
		}
	}
	switch {
	case lagging > 0:
		d.Trouble = cmp.Or(d.Trouble, fmt.Sprintf("the logs of %d of %d shards are behind", lagging, len(d.standings)))
	case baseless > 0:
		d.Trouble = cmp.Or(d.Trouble, fmt.Sprintf("%d of %d shards have yet to upload a base", baseless,
			len(d.standings)))
	default:
		// Users name cuts by these times, so they are whole milliseconds.
		from, until = from.Truncate(time.Millisecond), until.Add(time.Millisecond-1).Truncate(time.Millisecond)
		d.Cut = archive.Cut{Record: d.Number, Epoch: d.epoch, From: from, Until: until}
	}
}
