package placement

import (
	"slices"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// oneShard is a table of five members, whose only shard is on the first three at generation 7.
// The directory is on the fourth, and every survey shows it there.
func oneShard(t *testing.T) (table *Table, s *Shard, survey func(map[ident.Node][]Holding) Salvage) {
	var members []Member
	for i, name := range []string{"a", "b", "c", "d", "e"} {
		members = append(members, Member{ID: ident.Node(i + 1), Name: name, Machine: name})
	}
	table, err := Found(7, 1, members, Charter{Shards: 1})
	if err != nil {
		t.Fatal(err)
	}
	row, directory := table.Shards[0], table.Directory
	row.Replicas, row.Generation, directory.Replicas = []ident.Node{1, 2, 3}, 7, []ident.Node{4}
	table = table.With(table.Version, Rows{Shards: []Shard{row, directory}})
	return table, &table.Shards[0], func(survivors map[ident.Node][]Holding) Salvage {
		survivors[4] = append(survivors[4], Holding{Report: Report{Shard: ident.Directory, Generation: directory.Generation, Voters: directory.Replicas}})
		plan := table.Salvage(survivors, Terms{Coordinator: 4})
		if err := table.With(table.Version, plan.Rows).Check(); err != nil {
			t.Fatal(err)
		}
		plan.Rescues = slices.DeleteFunc(plan.Rescues, func(r Rescue) bool { return r.Shard == ident.Directory })
		return plan
	}
}

func replicaOf(s *Shard, generation uint64, voters ...ident.Node) Holding {
	return Holding{Report: Report{Shard: s.ID, Range: s.Range, Generation: generation, Voters: voters}, LastTerm: 2, LastIndex: 50, Commit: 50}
}

// Only the lost leader knew that node 3 had been promoted. The others need its vote.
func TestSalvageJudgesAGroupByItsOwnReplicas(t *testing.T) {
	_, s, survey := oneShard(t)
	stuck := replicaOf(s, 6, 1, 2)
	if plan := survey(map[ident.Node][]Holding{2: {stuck}, 3: {stuck}, 5: nil}); len(plan.Rescues) != 1 || !slices.Equal(plan.Retire, []ident.Node{1}) {
		t.Errorf("for a group that can elect nobody, the plan is %+v", plan)
	}
	if plan := survey(map[ident.Node][]Holding{2: {stuck}, 3: {replicaOf(s, 7, 1, 2, 3)}, 5: nil}); len(plan.Rescues)+len(plan.Retire) > 0 {
		t.Errorf("for a group in which one can tell the other, the plan is %+v", plan)
	}
}

func TestSalvageCutsARowToFitSplitsThatTheTableMissed(t *testing.T) {
	_, s, survey := oneShard(t)
	const half, quarter = ident.Slices / 2, ident.Slices / 4
	part := func(id ident.Shard, start, end ident.Slice, generation uint64) Holding {
		return replicaOf(&Shard{ID: id, Range: ident.Range{Start: start, End: end}}, generation, 1, 2, 3)
	}
	remnant := part(s.ID, half, ident.Slices, 7)
	remnant.Remnant = true
	for name, held := range map[string][]Holding{
		"once":                        {part(s.ID, 0, half, 8), part(9, half, ident.Slices, 8)},
		"twice":                       {part(s.ID, 0, quarter, 9), part(11, quarter, half, 9), part(9, half, ident.Slices, 8)},
		"and so did the replica, too": {part(s.ID, 0, half, 8), remnant},
	} {
		plan := survey(map[ident.Node][]Holding{3: held, 5: nil})
		if len(plan.Rescues) != len(held) {
			t.Fatalf("%s: the plan is %+v", name, plan)
		}
		for i, r := range plan.Rescues {
			if r.From == nil || r.From.Range != held[i].Range || !held[i].Remnant && r.Shard != held[i].Shard {
				t.Errorf("%s: %v restarts as %+v", name, held[i].Range, r)
			}
		}
	}
}

// A silent node that no longer votes may still have the shard. If it kept its seat, it would delete that on its return.
func TestSalvageGivesUpWhoeverMayHaveMoreThanTheKeeper(t *testing.T) {
	table, s, _ := oneShard(t)
	more := []Member{{ID: 6, Name: "f", Seat: 5}, {ID: 7, Name: "g", Seat: 6}, {ID: 8, Name: "h", Seat: 7}}
	table = table.With(table.Version, Rows{Members: more})
	directory := []Holding{{Report: Report{Shard: ident.Directory, Generation: 1, Voters: []ident.Node{4}}}}
	survivors := map[ident.Node][]Holding{3: {replicaOf(s, 7, 1, 2, 3)}, 4: directory, 6: nil, 7: nil, 8: nil}
	if plan := table.Salvage(survivors, Terms{Coordinator: 4}); !slices.Equal(plan.Retire, []ident.Node{1, 2}) {
		t.Errorf("with a voter to keep the shard, it gives up %v", plan.Retire)
	}
	delete(survivors, 3)
	if plan := table.Salvage(survivors, Terms{Coordinator: 4}); !slices.Equal(plan.Retire, []ident.Node{1, 2, 3, 5}) {
		t.Errorf("with nothing to keep, it gives up %v", plan.Retire)
	}
}

func TestSalvageNamesWhatItCannotVouchFor(t *testing.T) {
	table, s, _ := oneShard(t)
	removed := table.Member(5).in(Retired)
	successor := Member{ID: 6, Name: removed.Name, Seat: removed.Seat}
	table = table.With(table.Version, Rows{Members: []Member{removed, successor}})
	cutOff, further := replicaOf(s, 7, 1, 2, 3), replicaOf(s, 7, 1, 2, 3)
	cutOff.Commit, further.LastTerm = 47, 3
	plan := table.Salvage(map[ident.Node][]Holding{3: {cutOff}, 4: nil, 5: {further}}, Terms{Coordinator: 4})
	if r := plan.Rescues[1]; r.Keeper != 3 || r.Unconfirmed != 3 || !slices.Equal(r.Unusable, []ident.Node{5}) {
		t.Errorf("the plan is %+v", r)
	}
}

func TestSalvageSeatsARemovedNodeOnlyIfItHasMore(t *testing.T) {
	table, s, _ := oneShard(t)
	table = table.With(table.Version, Rows{Members: []Member{table.Member(5).in(Retired)}})
	for term, keeper := range map[uint64]ident.Node{0: 3, 1: 5} {
		seated, removed := replicaOf(s, 7, 1, 2, 3), replicaOf(s, 7, 1, 2, 3)
		removed.LastTerm += term
		plan := table.Salvage(map[ident.Node][]Holding{3: {seated}, 4: nil, 5: {removed}}, Terms{Coordinator: 4})
		next := table.With(table.Version, plan.Rows)
		if r := plan.Rescues[1]; r.Keeper != keeper || r.Unusable != nil || next.Seated(5) != (keeper == 5) || next.Check() != nil {
			t.Errorf("%d terms ahead, the plan is %+v: %v", term, plan, next.Check())
		}
	}
}

// A disk that was set aside as out of date may have run elsewhere, so its log proves nothing against one that runs.
func TestSalvageNamesTheRivalOfADoubtedDisk(t *testing.T) {
	_, s, survey := oneShard(t)
	running := replicaOf(s, 7, 1, 2, 3)
	aside := func(doubted bool, term, index uint64) Holding {
		h := running
		h.SetAside, h.Doubted, h.LastTerm, h.LastIndex = true, doubted, term, index
		return h
	}
	for name, c := range map[string]struct {
		first, second Holding
		keeper, rival ident.Node
	}{
		"a later term":     {aside(true, 3, 50), running, 1, 5},
		"a longer log":     {aside(true, 2, 51), running, 1, 5},
		"a tie":            {aside(true, 2, 50), running, 5, 0},
		"merely old":       {aside(true, 2, 49), running, 5, 0},
		"not doubted":      {aside(false, 3, 50), running, 1, 0},
		"no replica runs":  {aside(true, 3, 50), aside(true, 2, 50), 1, 0},
		"a tie of the two": {aside(true, 2, 50), aside(false, 2, 50), 5, 0},
	} {
		plan := survey(map[ident.Node][]Holding{1: {c.first}, 5: {c.second}})
		if len(plan.Rescues) != 1 || plan.Rescues[0].Keeper != c.keeper || plan.Rescues[0].Rival != c.rival {
			t.Errorf("%s: the rescues are %+v", name, plan.Rescues)
		}
	}
}

// An original that was set aside as corrupt is as much of a rival, where it can be read.
func TestSalvageNamesARivalThatIsSetAsideToo(t *testing.T) {
	_, s, survey := oneShard(t)
	original := replicaOf(s, 7, 1, 2, 3)
	original.SetAside = true
	doubted := original
	doubted.Doubted, doubted.LastTerm = true, original.LastTerm+1
	for rival, unreadable := range map[ident.Node][]ident.Range{5: nil, 0: {s.Range}} {
		original.Unreadable = unreadable
		if plan := survey(map[ident.Node][]Holding{1: {doubted}, 5: {original}}); len(plan.Rescues) != 1 || plan.Rescues[0].Rival != rival {
			t.Errorf("with %v unreadable, the rescues are %+v", unreadable, plan.Rescues)
		}
	}
}

// A log of a later term that ends before what another has committed does not go on from that.
func TestSalvageNamesCommittedEntriesThatItWouldDrop(t *testing.T) {
	_, s, survey := oneShard(t)
	later, longer := replicaOf(s, 7, 1, 2, 3), replicaOf(s, 7, 1, 2, 3)
	later.LastTerm, later.LastIndex, later.Commit, longer.LastIndex = longer.LastTerm+1, 40, 40, 50
	for commit, forked := range map[uint64]ident.Node{40: 0, 41: 5} {
		longer.Commit = commit
		plan := survey(map[ident.Node][]Holding{1: {later}, 5: {longer}})
		if len(plan.Rescues) != 1 || plan.Rescues[0].Forked != forked || !slices.Equal(plan.Rescues[0].Overwrites, []ident.Node{5}) {
			t.Errorf("committed up to %d, the rescues are %+v", commit, plan.Rescues)
		}
	}
}

// A node that joined after the table was copied sets its disk aside when it takes that table. The disk still counts.
func TestSalvageSeatsAKeeperThatTheTableNeverHad(t *testing.T) {
	table, s, _ := oneShard(t)
	stranger := Member{ID: 77, Name: "later"}
	for term, keeper := range map[uint64]ident.Node{0: 3, 1: stranger.ID} {
		seated, aside := replicaOf(s, 7, 1, 2, 3), replicaOf(s, 7, 1, 2, 3)
		aside.SetAside, aside.LastTerm = true, aside.LastTerm+term
		plan := table.Salvage(map[ident.Node][]Holding{3: {seated}, 4: nil, stranger.ID: {aside}}, Terms{Coordinator: 4, Successors: []Member{stranger}})
		next := table.With(table.Version, plan.Rows)
		if kept := keeper == stranger.ID; plan.Rescues[1].Keeper != keeper || next.Seated(stranger.ID) != kept || (next.Member(stranger.ID) != nil) != kept || next.Check() != nil {
			t.Errorf("%d terms ahead, the plan is %+v: %v", term, plan, next.Check())
		}
	}
}

// splitUnheard gives a recovered table that has ordered a split under the number 10, and the reports of one that was made under 9.
func splitUnheard(t *testing.T) (table *Table, lower, upper Report) {
	table = newWorld(t, nodes(4, 1), Charter{Shards: 1}).table
	table.Directory.Epoch, table.Shards[0].SplitTo = 1, 10
	s := table.Shards[0]
	lower = Report{Shard: s.ID, Range: ident.Range{End: s.Middle()}, Generation: s.Generation + 1, Voters: s.Replicas}
	upper = lower
	upper.Shard, upper.Range = 9, ident.Range{Start: s.Middle(), End: s.Range.End}
	return table, lower, upper
}

func TestBugHalfAShardIsOutOfReach(t *testing.T) {
	t.Run("after a missed change of voters", func(t *testing.T) {
		table, lower, upper := splitUnheard(t)
		spare := slices.IndexFunc(table.Members, func(m Member) bool { return !slices.Contains(lower.Voters, m.ID) })
		reports := []Report{lower, upper, lower, upper}
		for i := range reports {
			r := &reports[i]
			r.Generation, r.Voters = r.Generation+3, append(slices.Clone(r.Voters[:2]), table.Members[spare].ID)
			table = table.With(table.Version, Rows{Shards: table.AbsorbReported(*r)})
		}
		for _, r := range reports {
			if s := table.Shard(r.Shard); s == nil || s.Range != r.Range || r.Compare(s) != 0 || !containsAll(s.Replicas, r.Voters) || table.Check() != nil {
				t.Fatalf("after %+v the table has %+v", r, table.Shards)
			}
		}
	})
	t.Run("after a second recovery", func(t *testing.T) {
		table, lower, upper := splitUnheard(t)
		both := []Holding{{Report: lower}, {Report: upper}}
		plan := table.Salvage(map[ident.Node][]Holding{lower.Voters[0]: both, lower.Voters[1]: both}, Terms{Coordinator: lower.Voters[0]})
		if s := table.With(table.Version, plan.Rows).Locate(upper.Range.Start); s.ID != upper.Shard {
			t.Errorf("the upper half's row is %+v", *s)
		}
	})
}

// A bad block restarts from a replica that has missed an earlier recovery, and the damaged one has all that came since.
func TestBugPlanHidesALaterEpoch(t *testing.T) {
	table, err := Found(7, 1, []Member{{ID: 1, Name: "a", Machine: "a"}, {ID: 2, Name: "b", Machine: "b"}, {ID: 3, Name: "c", Machine: "c"}}, Charter{Shards: 1})
	if err != nil {
		t.Fatal(err)
	}
	s := table.Shards[0]
	old := Holding{Report: Report{Shard: s.ID, Range: s.Range, Generation: s.Generation, Voters: s.Replicas}, LastTerm: 2, LastIndex: 500, Commit: 500}
	damaged := old
	damaged.Epoch, damaged.LastIndex, damaged.Commit, damaged.SetAside, damaged.Unreadable = 1, 80, 80, true, []ident.Range{{End: 9}}
	r := table.Salvage(map[ident.Node][]Holding{1: {old}, 12: {damaged}}, Terms{Coordinator: 1, Successors: []Member{Member{ID: 12, Name: "b"}}}).Rescues[1]
	if r.Keeper != 1 || r.Forgone != 80 {
		t.Errorf("it restarts on node %v, and is said to forgo %d entries", r.Keeper, r.Forgone)
	}
}
