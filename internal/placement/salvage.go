package placement

import (
	"cmp"
	"maps"
	"slices"

	"github.com/keelhaul/keelhaul/internal/ident"
)

// generationLeap lifts a recovered group above any generation that the lost disks
// can have reached unseen, so that whatever is left of them counts as old.
const generationLeap = 1 << 20

// A Holding is one replica that a survivor has, or the remnant of one, and how far its log reaches.
type Holding struct {
	Report
	LastTerm, LastIndex uint64

	// SetAside says that it is on a condemned store, and so counts for no majority. Such a
	// store may be Cut short of its last writes, and may have lost some slices altogether.
	SetAside, Cut bool
	Unreadable    []ident.Range
}

// Lost counts the slices of a range that cannot be read.
func (h *Holding) Lost(within ident.Range) (slices int) {
	for _, r := range h.Unreadable {
		slices += max(0, int(min(r.End, within.End))-int(max(r.Start, within.Start)))
	}
	return slices
}

// A Salvage is a way to go on after groups have lost their majorities for good.
// It breaks the promises: what only the lost disks had is gone.
type Salvage struct {
	Retire  []ident.Node // members that are given up, so that they cannot return and fork a group
	Replace []ident.Node // members that have set their disks aside, and whose new ones take their seats
	Rescues []Rescue
	Rows    Rows
	// Forced means that the directory cannot commit Rows, because it or the roster
	// has no majority. It is then among the Rescues.
	Forced bool
}

// A Rescue restarts one group from a single replica.
type Rescue struct {
	Shard  ident.Shard
	Lost   []ident.Node // its voters that are gone
	Keeper ident.Node
	// From is the keeper's replica; nil if none survives, and the group starts empty.
	// It is of another shard if it missed the split that made this one.
	From *Holding
	// Forgone is how many entries further the log of a replica goes that has unreadable slices.
	Forgone uint64
}

// Salvage plans a recovery on the assumption that every member which is not among
// the survivors is gone for good. The directory restarts on coordinator if need be.
//
// Successors are the survivors that have set their disks aside, and are not admitted yet.
// The plan seats them, so that they can keep the shards that they salvage.
func (t *Table) Salvage(survivors map[ident.Node][]Holding, coordinator ident.Node, successors ...Member) Salvage {
	survives := func(n ident.Node) bool { _, ok := survivors[n]; return ok && t.Seated(n) }
	left := count(t.Members, func(m Member) bool { return survives(m.ID) })
	var replaced []ident.Node
	for _, m := range successors {
		if old := t.Named(m.Name); old != nil && !survives(old.ID) && t.Member(m.ID) == nil {
			m.Seat, m.State, m.Admitted = old.Seat, old.State, t.Version+1
			replaced = append(replaced, old.ID)
			t = t.With(t.Version, Rows{Members: []Member{old.in(Retired), m}}.Stamped(t.Version+1))
		}
	}

	nodes := slices.Sorted(maps.Keys(survivors))
	for _, n := range nodes {
		for _, h := range survivors[n] {
			// The directory may have been unable to record the groups' last changes.
			if rows := t.Absorb(h.Report); len(rows) > 0 {
				t = t.With(t.Version, Rows{Shards: rows}.Stamped(t.Version+1))
			}
		}
	}
	type logEnd struct {
		shard ident.Shard
		epoch uint32
		term  uint64
	}
	best, furthest := make(map[ident.Shard]Rescue), make(map[logEnd]uint64)
	for _, n := range nodes {
		for _, h := range survivors[n] {
			if end := (logEnd{h.Shard, h.Epoch, h.LastTerm}); len(h.Unreadable) > 0 {
				furthest[end] = max(furthest[end], h.LastIndex)
			}
			for _, s := range t.heirs(h.Report) {
				if b := best[s.ID].From; survives(n) && (b == nil || h.Ahead(b)) {
					best[s.ID] = Rescue{Keeper: n, From: &h}
				}
			}
		}
	}

	plan := Salvage{Replace: replaced, Rows: t.Since(t.Version), Forced: !t.Directory.Quorate(survives) || 2*left <= len(t.Members)}
	for _, m := range t.toGiveUp(survives) {
		plan.Retire = append(plan.Retire, m.ID)
		plan.Rows.Members = append(plan.Rows.Members, m.in(Retired))
	}
	for s := range t.Groups {
		r := best[s.ID]
		if s.ID == ident.Directory && plan.Forced {
			r.Keeper = coordinator // it refills the group from its copy of the table
		} else if s.Quorate(survives) {
			continue
		}
		r.Shard = s.ID
		if h := r.From; h != nil {
			r.Forgone = max(furthest[logEnd{h.Shard, h.Epoch, h.LastTerm}], h.LastIndex) - h.LastIndex
		}
		r.Keeper = cmp.Or(r.Keeper, Host(s, survives), coordinator)
		r.Lost = slices.DeleteFunc(slices.Clone(s.Replicas), survives)
		plan.Rescues = append(plan.Rescues, r)
		plan.Rows.Shards = append(plan.Rows.Shards, Shard{
			ID: s.ID, Range: s.Range, Generation: s.Generation + generationLeap, Epoch: s.Epoch + 1,
			Replicas: []ident.Node{r.Keeper}, Recovering: true, FromSetAside: r.From != nil && r.From.SetAside,
		})
	}
	return plan
}

// heirs lists the groups that could restart from what a survivor holds. There are several
// if it missed a split, and its own is not among them if it has only the upper half left.
func (t *Table) heirs(r Report) (heirs []*Shard) {
	if own := t.Shard(r.Shard); own != nil && own.Range.Start == r.Range.Start {
		heirs, r.Range.Start = append(heirs, own), own.Range.End
	}
	return append(heirs, t.Within(r.Range)...)
}

// toGiveUp lists the silent members that voted in a group which is now lost. The
// other silent ones keep their seats, unless they would deny the survivors a majority.
func (t *Table) toGiveUp(survives func(ident.Node) bool) []Member {
	implicated := make(map[ident.Node]bool)
	for s := range t.Groups {
		if !s.Quorate(survives) {
			for _, n := range s.Replicas {
				implicated[n] = true
			}
		}
	}
	silent := slices.DeleteFunc(slices.Clone(t.Members), func(m Member) bool { return survives(m.ID) })
	blameless := func(m Member) bool { return !implicated[m.ID] }
	if count(silent, blameless) >= len(t.Members)-len(silent) {
		return silent
	}
	return slices.DeleteFunc(silent, blameless)
}

// Ahead orders two holdings of the same slices. The logs of one shard compare as in a Raft
// election. Those of two do not, but the shard that was split off has the later generations.
func (h *Holding) Ahead(o *Holding) bool {
	if h.Shard != o.Shard {
		return cmp.Or(cmp.Compare(h.Epoch, o.Epoch), cmp.Compare(h.Generation, o.Generation)) > 0
	}
	// Within a term, a few turns more are not worth the loss of whole actors.
	return cmp.Or(
		cmp.Compare(h.Epoch, o.Epoch), cmp.Compare(h.LastTerm, o.LastTerm),
		cmp.Compare(o.Lost(o.Range), h.Lost(h.Range)), cmp.Compare(h.LastIndex, o.LastIndex)) > 0
}
