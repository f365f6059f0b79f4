package placement

import (
	"slices"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

func TestSalvageTakesEachSliceFromTheFurthestReplicaThatCanReadIt(t *testing.T) {
	old := []Member{{ID: 1, Name: "a", Machine: "a"}, {ID: 2, Name: "b", Machine: "b"}, {ID: 3, Name: "c", Machine: "c"}}
	table, err := Found(7, 1, old, Charter{Shards: 1})
	if err != nil {
		t.Fatal(err)
	}
	s := table.Shards[0]
	holding := func(term, index uint64, unreadable ...ident.Range) []Holding {
		report := Report{Shard: s.ID, Range: s.Range, Generation: s.Generation, Voters: s.Replicas}
		return []Holding{{Report: report, LastTerm: term, LastIndex: index, SetAside: true, Unreadable: unreadable}}
	}
	hole := ident.Range{Start: 5, End: 9}
	type part struct {
		slices  ident.Range
		keeper  ident.Node
		forgone uint64
	}
	below, above := ident.Range{End: hole.Start}, ident.Range{Start: hole.End, End: ident.Slices}
	var riddled []ident.Range
	for i := range ident.Slice(100) {
		riddled = append(riddled, ident.Range{Start: 2*i + 1, End: 2*i + 2})
	}
	for name, c := range map[string]struct {
		whole []Holding
		holes []ident.Range
		parts []part
	}{
		"the whole one is ahead":             {holding(4, 101), []ident.Range{hole}, []part{{s.Range, 11, 0}}},
		"it is level":                        {holding(4, 100), []ident.Range{hole}, []part{{s.Range, 11, 0}}},
		"it is a little behind":              {holding(4, 97), []ident.Range{hole}, []part{{below, 12, 0}, {hole, 11, 3}, {above, 12, 0}}},
		"it has missed an election, or more": {holding(3, 20), []ident.Range{hole}, []part{{below, 12, 0}, {hole, 11, 100}, {above, 12, 0}}},
		"it has the same hole":               {holding(4, 97, hole), []ident.Range{hole}, []part{{s.Range, 12, 0}}},
		"the holes are too many":             {holding(4, 97), riddled, []part{{s.Range, 11, 3}}},
		"and it has missed an election":      {holding(3, 20), riddled, []part{{s.Range, 12, 0}}},
	} {
		survivors := map[ident.Node][]Holding{11: c.whole, 12: holding(4, 100, c.holes...)}
		plan := table.Salvage(survivors, Terms{Coordinator: 11, Successors: []Member{Member{ID: 11, Name: "a"}, Member{ID: 12, Name: "b"}}})
		next := table.With(table.Version, plan.Rows)
		var got []part
		for _, r := range plan.Rescues[1:] {
			got = append(got, part{next.Shard(r.Shard).Range, r.Keeper, r.Forgone})
		}
		if err := next.Check(); err != nil || !slices.Equal(got, c.parts) {
			t.Errorf("%s: it restarts as %v: %v", name, got, err)
		}
	}
}

func TestSalvageReplaysOnlyALogThatFits(t *testing.T) {
	table, err := Found(7, 1, []Member{{ID: 1, Name: "a", Machine: "a"}, {ID: 2, Name: "b", Machine: "b"}, {ID: 3, Name: "c", Machine: "c"}}, Charter{Shards: 1})
	if err != nil {
		t.Fatal(err)
	}
	s := table.Shards[0]
	holding := func(first, last uint64) Holding {
		report := Report{Shard: s.ID, Range: s.Range, Generation: s.Generation, Voters: s.Replicas}
		return Holding{Report: report, LastTerm: 4, LastIndex: last, Commit: last - 1, Log: ident.Outline{{Index: first, Term: 4}, {Index: last, Term: 4}}}
	}
	for name, c := range map[string]struct {
		change  func(behind, damaged *Holding)
		replays bool
	}{
		"it fits":                {func(_, _ *Holding) {}, true},
		"it begins too late":     {func(_, d *Holding) { d.Log[0].Index = 91 }, false},
		"it is doubted":          {func(_, d *Holding) { d.Doubted = true }, false},
		"the rows are doubted":   {func(b, _ *Holding) { b.SetAside, b.Doubted = true, true }, false},
		"it is of another epoch": {func(_, d *Holding) { d.Epoch++ }, false},
		"the holes are too many": {func(_, d *Holding) {
			for i := range ident.Slice(100) {
				d.Unreadable = append(d.Unreadable, ident.Range{Start: 2*i + 11, End: 2*i + 12})
			}
		}, true},
	} {
		behind, damaged := holding(80, 90), holding(85, 100)
		damaged.SetAside, damaged.Unreadable = true, []ident.Range{{Start: 0, End: 9}}
		c.change(&behind, &damaged)
		r := table.Salvage(map[ident.Node][]Holding{1: {behind}, 12: {damaged}}, Terms{Coordinator: 1, Successors: []Member{Member{ID: 12, Name: "b"}}}).Rescues[1]
		if r.Keeper != 1 || (r.LogFrom == 12) != c.replays || c.replays && (r.Forgone != 0 || r.Unconfirmed != 1) {
			t.Errorf("%s: it restarts as %+v", name, r)
		}
	}
}

// A gap in the damaged log wrote every third slice of the block, but for a wide run at its end.
func TestSalvageCutsAtTheWidestBridgesThatItsLimitAllows(t *testing.T) {
	table, err := Found(7, 1, []Member{{ID: 1, Name: "a", Machine: "a"}, {ID: 2, Name: "b", Machine: "b"}}, Charter{Shards: 1})
	if err != nil {
		t.Fatal(err)
	}
	s := table.Shards[0]
	holding := func(first, last uint64) Holding {
		report := Report{Shard: s.ID, Range: s.Range, Generation: s.Generation, Voters: s.Replicas}
		log := ident.Outline{{Index: first, Term: 4}, {Index: last, Term: 4}}
		return Holding{Report: report, LastTerm: 4, LastIndex: last, Commit: last, Log: log}
	}
	for runs, wantReplayed := range map[ident.Slice]int{5: 6, 100: 32} {
		behind, damaged := holding(70, 80), holding(90, 100)
		wide := ident.Range{Start: 3*runs + 1, End: 500}
		damaged.SetAside, damaged.Unreadable = true, []ident.Range{{End: wide.End}}
		damaged.Bridges = ident.Bridges{{Range: wide, Until: 95}}
		for i := range runs {
			damaged.Bridges = append(damaged.Bridges, ident.Bridge{Range: ident.Range{Start: 3*i + 1, End: 3*i + 3}, Until: 95})
		}
		survivors := map[ident.Node][]Holding{1: {behind}, 12: {damaged}}
		plan := table.Salvage(survivors, Terms{Coordinator: 1, Successors: []Member{{ID: 12, Name: "b"}}})
		next := table.With(table.Version, plan.Rows)
		var replayed []ident.Range
		for _, r := range plan.Rescues[1:] {
			part := next.Shard(r.Shard).Range
			bridged := slices.ContainsFunc(damaged.Bridges, func(b ident.Bridge) bool { return b.Range == part })
			if r.LogFrom != 0 {
				replayed = append(replayed, part)
			}
			if r.LogFrom != 0 && !bridged || (r.Forgone > 0) != (r.LogFrom == 0 && part.Start < wide.End) {
				t.Errorf("%d runs: %v restarts as %+v", runs, part, r)
			}
		}
		err := next.Check()
		if err != nil || len(replayed) != wantReplayed || !slices.Contains(replayed, wide) || len(next.Shards) > maxParts {
			t.Errorf("%d runs: of %d parts it replays %v: %v", runs, len(next.Shards), replayed, err)
		}
	}
}

func TestSalvageNamesALogThatIsCutShortAndPassedOver(t *testing.T) {
	table, err := Found(7, 1, []Member{{ID: 1, Name: "a", Machine: "a"}, {ID: 2, Name: "b", Machine: "b"}, {ID: 3, Name: "c", Machine: "c"}}, Charter{Shards: 1})
	if err != nil {
		t.Fatal(err)
	}
	s := table.Shards[0]
	report := Report{Shard: s.ID, Range: s.Range, Generation: s.Generation, Voters: s.Replicas}
	sound := Holding{Report: report, LastTerm: 4, LastIndex: 90}
	cut := Holding{Report: report, LastTerm: 4, LastIndex: 80, SetAside: true, Cut: true}
	r := table.Salvage(map[ident.Node][]Holding{1: {sound}, 12: {cut}}, Terms{Coordinator: 1, Successors: []Member{Member{ID: 12, Name: "b"}}}).Rescues[1]
	if r.Keeper != 1 || !slices.Equal(r.CutShort, []ident.Node{12}) {
		t.Errorf("it restarts as %+v", r)
	}
}
