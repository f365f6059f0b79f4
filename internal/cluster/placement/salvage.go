package placement

import (
	"cmp"
	"maps"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// generationLeap lifts a recovered group above any generation that the lost disks
// can have reached unseen, so that whatever is left of them counts as old.
const generationLeap = 1 << 20

// A Salvage is a way to go on after groups have lost their majorities for good.
// It breaks the promises: what only the lost disks had is gone.
type Salvage struct {
	Retire  []ident.Node // members that are given up, so that they cannot return and fork a group
	Replace []ident.Node // members that have set their disks aside, and whose new ones take their seats
	Readmit []ident.Node // removed nodes that have the best of some shard, and get a seat to keep it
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
	// Donor, unless nil, is a damaged replica on the node LogFrom, whose log takes the place of From's.
	Donor   *Holding
	LogFrom ident.Node
	// PartOf, unless zero, is a shard that is restarted in several parts. See [sources].
	PartOf ident.Shard
	// Replanned says that an earlier plan chose the same shard's log, and that its keeper has never started from it.
	Replanned bool
	// Forgone is how many entries further, at most, the log of a replica goes that has unreadable slices.
	Forgone uint64
	// CutShort are the nodes with another replica than From that lacks its last writes. There is no telling how far that went.
	CutShort []ident.Node
	// Unconfirmed is how many entries at the end of the log no survivor knows to be committed.
	Unconfirmed uint64
	// Unusable are running nodes that have more than the keeper, and can have no seat.
	Unusable []ident.Node
	// Rival, unless zero, has a replica that is passed over although only From is [Holding.Doubted].
	Rival ident.Node
	// Forked, unless zero, knows entries to be committed that lie beyond the end of From's log, whose term is later.
	Forked ident.Node
	// Overwrites are the members whose replicas give way to From. If that is of another history, they may have turns that it lacks.
	Overwrites []ident.Node
}

// Terms are what a [Salvage] goes by, besides the survivors' replicas.
type Terms struct {
	// Coordinator is where the directory restarts, if need be.
	Coordinator ident.Node
	// Successors are the survivors that have set their disks aside, and are not admitted yet.
	// The plan seats them, so that they can keep the shards that they salvage.
	Successors []Member
	// Strangers run in other histories. If they have seats, they lose them.
	Strangers []ident.Node
	// Halted says that the survivors withhold their leases, so that the directory can commit nothing.
	Halted bool
	// OldFolders says that the survivors' disks went back in time. They may have forgotten votes, so
	// every group restarts. Any other disk may have what is given up, so none keeps its seat.
	OldFolders bool
}

// Salvage plans a recovery on the assumption that every member which is not among the survivors is gone for good.
func (t *Table) Salvage(survivors map[ident.Node][]Holding, terms Terms) Salvage {
	coordinator := terms.Coordinator
	survives := func(n ident.Node) bool { _, ok := survivors[n]; return ok && t.Seated(n) }
	leased := t.Quorum(survives) && !terms.Halted
	var replaced []ident.Node
	for _, m := range terms.Successors {
		if old := t.Named(m.Name); old != nil && !survives(old.ID) && t.Member(m.ID) == nil {
			m.Seat, m.State, m.Admitted = old.Seat, old.State, t.Version+1
			replaced = append(replaced, old.ID)
			t = t.With(t.Version, Rows{Members: []Member{old.in(Retired), m}}.Stamped(t.Version+1))
		} else if old == nil && t.Member(m.ID) == nil {
			// The table may be from before it joined, or a copy's. It counts as removed, and gets a row only if it is a keeper.
			t = t.With(t.Version, Rows{Members: []Member{m.in(Retired)}})
		}
	}

	var all []survivor
	for _, n := range slices.Sorted(maps.Keys(survivors)) {
		for i := range survivors[n] {
			all = append(all, survivor{&survivors[n][i], n})
		}
	}
	numbers := t.takenNumbers(all)
	t, guessed := t.caughtUp(all, numbers)
	holders, returning := t.holders(all), t.mayReturn(all)
	mayKeep := func(n ident.Node) bool { return survives(n) || slices.Contains(returning, n) }

	plan := Salvage{Replace: replaced, Rows: t.Since(t.Version), Forced: !leased}
	implicated, anyone := make(map[ident.Node]bool), terms.OldFolders
	for _, n := range terms.Strangers {
		implicated[n] = true
	}
	for s := range t.Groups {
		usable := slices.DeleteFunc(slices.Clone(holders[s.ID]), func(f survivor) bool { return !survives(f.node) })
		voters, works := s.canElect(usable, survives)
		if works = works && !guessed[s.ID] && !terms.OldFolders; works && (s.ID != ident.Directory || !plan.Forced) {
			continue
		}
		lost := slices.DeleteFunc(voters, func(n ident.Node) bool { return survives(n) || t.Member(n) == nil })
		if !works {
			for _, n := range slices.Concat(lost, s.Target) { // which may have been promoted unseen
				implicated[n] = true
			}
		}

		for _, f := range holders[s.ID] { // last, so that they win no tie
			if s.ID != ident.Directory && slices.Contains(returning, f.node) {
				usable = append(usable, f)
			}
		}
		parts := sources(s.Range, usable)
		for i, p := range parts {
			r := p.rescue(s.withPromised(holders[s.ID], coordinator), mayKeep)
			r.Shard, r.Lost, r.Keeper = s.ID, lost, cmp.Or(r.Keeper, Host(s, survives), coordinator)
			r.Overwrites = slices.DeleteFunc(r.Overwrites, func(n ident.Node) bool { return !survives(n) })
			if s.ID == ident.Directory {
				plan.Forced, r.Keeper = true, coordinator // it refills the group from its copy of the table
			} else if r.From == nil || r.From.Compare(s) < 0 || r.From.Lost(p.slices) > 0 {
				anyone = true // may have more, left over from before a move
			}
			for _, n := range []ident.Node{r.Keeper, r.LogFrom} {
				if slices.Contains(returning, n) && !slices.Contains(plan.Readmit, n) {
					plan.Readmit = append(plan.Readmit, n)
				}
			}
			if log := cmp.Or(r.Donor, r.From); log != nil && s.Recovering && survives(s.Replicas[0]) {
				r.Replanned = log.Shard == s.Promised.Shard && s.awaitsWhatIsLost(usable)
			}
			if len(parts) > 1 {
				r.PartOf = s.ID
			}
			if i > 0 {
				r.Shard = numbers.next(p.slices.Start)
			}
			plan.Rescues = append(plan.Rescues, r)
			plan.Rows.Shards = append(plan.Rows.Shards, Shard{
				ID: r.Shard, Range: p.slices, Generation: s.Generation + generationLeap, Epoch: s.Epoch + 1,
				Replicas: []ident.Node{r.Keeper}, Recovering: true, FromSetAside: r.From != nil && r.From.SetAside, LogFrom: r.LogFrom, Promised: p.promise(),
			})
		}
	}
	for _, m := range t.toGiveUp(survives, func(n ident.Node) bool { return anyone || implicated[n] }) {
		plan.Retire = append(plan.Retire, m.ID)
		plan.Rows.Members = append(plan.Rows.Members, m.in(Retired))
	}
	for _, n := range plan.Readmit {
		m := t.Member(n).in(Active)
		m.Seat, m.Admitted = t.freeSeat(), t.Version+1
		plan.Rows.Members = append(plan.Rows.Members, m)
		t = t.With(t.Version, Rows{Members: []Member{m}})
	}
	if plan.Forced && t.Changing != 0 { // the survivors are all the roster there is
		plan.Rows.Settings = new(t.Settings)
		plan.Rows.Settings.Changing = 0
	}
	return plan
}

// mayReturn lists the survivors that were removed, and for which there is still a name and a seat.
func (t *Table) mayReturn(all []survivor) (nodes []ident.Node) {
	taken := make(map[string]bool)
	for _, f := range all {
		if m := t.Member(f.node); m != nil && !taken[m.Name] && t.Named(m.Name) == nil && len(t.Members)+len(nodes) < MaxSeats {
			taken[m.Name], nodes = true, append(nodes, f.node)
		}
	}
	return nodes
}

// toGiveUp lists the silent members that may have voted in a group which is now lost, or have more
// of it than its keeper. Their disks then stay as they are. The other silent ones keep their
// seats, unless they would deny the survivors a majority.
func (t *Table) toGiveUp(survives, implicated func(ident.Node) bool) []Member {
	silent := slices.DeleteFunc(slices.Clone(t.Members), func(m Member) bool { return survives(m.ID) })
	blameless := func(m Member) bool { return !implicated(m.ID) }
	if count(silent, blameless) >= len(t.Members)-len(silent) {
		return silent
	}
	return slices.DeleteFunc(silent, blameless)
}

// canElect reports whether the survivors can give a group a leader, and lists all that they or the
// row take for its voters. The row alone does not tell: the leader that reported it may have been
// the only one to know of the change. The survivors go by the newest descriptor that one of them has.
func (s *Shard) canElect(usable []survivor, survives func(ident.Node) bool) (voters []ident.Node, ok bool) {
	voters = slices.Clone(s.Replicas)
	if s.Recovering {
		return voters, s.Quorate(survives) && !s.awaitsWhatIsLost(usable)
	}
	var newest *Holding
	var running []ident.Node
	for _, f := range usable {
		if f.SetAside || f.Remnant || f.Epoch != s.Epoch {
			continue
		}
		running = append(running, f.node)
		if slices.Contains(f.Voters, f.node) && (newest == nil || f.Generation > newest.Generation) {
			newest = f.Holding
		}
	}
	if newest == nil {
		return voters, false
	}
	for _, n := range newest.Voters {
		if !slices.Contains(voters, n) {
			voters = append(voters, n)
		}
	}
	// One of the row's that has no replica yet is sent one by the candidate.
	votes := func(n ident.Node) bool {
		return slices.Contains(running, n) || survives(n) && slices.Contains(s.Replicas, n)
	}
	return voters, s.Quorate(survives) && 2*count(newest.Voters, votes) > len(newest.Voters)
}

// shardNumbers gives out the numbers of new shards. It has those that are taken.
type shardNumbers map[ident.Shard]bool

func (taken shardNumbers) next(at ident.Slice) ident.Shard {
	n := numberAt(at, func(n ident.Shard) bool { return taken[n] })
	taken[n] = true
	return n
}

func (t *Table) takenNumbers(all []survivor) shardNumbers {
	taken := make(shardNumbers)
	for _, s := range t.Shards {
		taken[s.ID], taken[s.SplitTo] = true, true
	}
	for _, f := range all {
		taken[f.Shard], taken[f.SplitTo] = true, true
	}
	return taken
}

// caughtUp adds to the table what the survivors' replicas know and it does not. The directory may
// have been unable to record the groups' last changes, and the tables that ordered a split may all
// be lost. Such a row is cut to fit the replicas. A part that none of them names is guessed.
// A split that is only in their logs is ordered again, since the group may still commit it.
func (t *Table) caughtUp(all []survivor, numbers shardNumbers) (_ *Table, guessed map[ident.Shard]bool) {
	write := func(rows []Shard) {
		if len(rows) > 0 {
			t = t.With(t.Version, Rows{Shards: rows}.Stamped(t.Version+1))
		}
	}
	replicas := slices.DeleteFunc(slices.Clone(all), func(f survivor) bool { return f.Remnant })
	slices.SortStableFunc(replicas, func(a, b survivor) int {
		return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.Generation, b.Generation))
	})
	for _, f := range replicas { // first, or a lower half would pass for proof of the number that this table ordered
		write(t.AbsorbUnordered(f.Report))
	}
	guessed = make(map[ident.Shard]bool)
	for _, f := range replicas {
		write(t.Absorb(f.Report))
		if f.Shard == ident.Directory || f.Range.Start >= f.Range.End || f.Range.End > ident.Slices {
			continue
		}
		for _, at := range []ident.Slice{f.Range.Start, f.Range.End} {
			row := t.Locate(f.Range.Start)
			if at <= row.Range.Start || at >= row.Range.End || f.Compare(row) < 0 {
				continue
			}
			lower := *row
			lower.SplitTo, lower.Recovering, lower.FromSetAside, lower.LogFrom, lower.Promised = 0, false, false, 0, Promise{}
			upper := lower
			lower.Range.End, upper.Range.Start = at, at
			if i := slices.IndexFunc(replicas, func(o survivor) bool { return o.Range.Start == at && t.Shard(o.Shard) == nil && o.Compare(row) >= 0 }); i >= 0 {
				upper.ID = replicas[i].Shard
			} else {
				upper.ID = numbers.next(at)
				guessed[upper.ID] = true
			}
			write([]Shard{lower, upper})
			write(t.Absorb(f.Report))
		}
	}
	for _, f := range replicas {
		if row := t.Shard(f.Shard); f.SplitTo != 0 && row != nil && row.SplitTo == 0 && row.Range == f.Range && f.Compare(row) == 0 {
			ordered := *row
			ordered.SplitTo, ordered.Target = f.SplitTo, nil
			write([]Shard{ordered})
		}
	}
	return t, guessed
}

// holders lists for each group what it could restart from. A holding is in several lists if it missed a split.
func (t *Table) holders(all []survivor) map[ident.Shard][]survivor {
	holders := make(map[ident.Shard][]survivor)
	for _, f := range all {
		if f.Shard == ident.Directory {
			holders[f.Shard] = append(holders[f.Shard], f)
			continue
		}
		for _, s := range t.Within(f.Range) {
			holders[s.ID] = append(holders[s.ID], f)
		}
	}
	return holders
}
