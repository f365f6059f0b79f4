package placement

import (
	"testing"

	"github.com/keelhaul/keelhaul/internal/ident"
)

func TestAnUnorderedSplitIsTakenOnlyIfItFitsExactly(t *testing.T) {
	for name, spoil := range map[string]func(*Table, *Report){
		"":                   func(*Table, *Report) {},
		"never recovered":    func(t *Table, _ *Report) { t.Directory.Epoch = 0 },
		"number in use":      func(t *Table, r *Report) { r.Shard = t.Shards[1].ID },
		"number promised":    func(t *Table, r *Report) { t.Shards[1].SplitTo = r.Shard },
		"ordered otherwise":  func(t *Table, r *Report) { t.Shards[0].SplitTo = r.Shard + 1 },
		"being recovered":    func(t *Table, _ *Report) { t.Shards[0].Recovering = true },
		"another epoch":      func(_ *Table, r *Report) { r.Epoch++ },
		"another generation": func(_ *Table, r *Report) { r.Generation++ },
		"another range":      func(_ *Table, r *Report) { r.Range.Start++ },
	} {
		table := newWorld(t, nodes(3, 1), Charter{Shards: 2}).table
		table.Directory.Epoch = 1
		s := table.Shards[0]
		r := Report{Shard: 9, Range: ident.Range{Start: s.Middle(), End: s.Range.End}, Generation: s.Generation + 1, Voters: s.Replicas}
		spoil(table, &r)
		rows := table.AbsorbUnordered(r)
		if err := table.With(table.Version, Rows{Shards: rows}).Check(); err != nil || (len(rows) == 2) != (name == "") {
			t.Errorf("%q: %+v, %v", name, rows, err)
		}
	}
}

// That keeps its number from going to another shard.
func TestSalvageOrdersAgainASplitThatIsInALog(t *testing.T) {
	table := newWorld(t, nodes(3, 1), Charter{Shards: 1}).table
	s := table.Shards[0]
	pending := Holding{Report: Report{Shard: s.ID, Range: s.Range, Generation: s.Generation, Voters: s.Replicas}, SplitTo: 9}
	plan := table.Salvage(map[ident.Node][]Holding{1: {pending}, 2: {pending}}, 1)
	if row := table.With(table.Version, plan.Rows).Shard(s.ID); row.SplitTo != 9 {
		t.Errorf("the row is %+v", *row)
	}
}
