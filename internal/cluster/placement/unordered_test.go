package placement

import (
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

func TestAnUnorderedSplitIsTakenOnlyIfItFitsExactly(t *testing.T) {
	for name, spoil := range map[string]func(*Table, *Report){
		"":                    func(*Table, *Report) {},
		"never recovered":     func(t *Table, _ *Report) { t.Directory.Epoch = 0 },
		"number in use":       func(t *Table, r *Report) { r.Shard = t.Shards[1].ID },
		"number promised":     func(t *Table, r *Report) { t.Shards[1].SplitTo = r.Shard },
		"being recovered":     func(t *Table, _ *Report) { t.Shards[0].Recovering = true },
		"another epoch":       func(_ *Table, r *Report) { r.Epoch++ },
		"no later generation": func(_ *Table, r *Report) { r.Generation-- },
		"another range":       func(_ *Table, r *Report) { r.Range.Start++ },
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
	plan := table.Salvage(map[ident.Node][]Holding{1: {pending}, 2: {pending}}, Terms{Coordinator: 1})
	if row := table.With(table.Version, plan.Rows).Shard(s.ID); row.SplitTo != 9 {
		t.Errorf("the row is %+v", *row)
	}
}

func TestARecoveredTableTakesASplitUnderTheGroupsNumber(t *testing.T) {
	table := newWorld(t, nodes(3, 1), Charter{Shards: 1}).table
	table.Directory.Epoch, table.Shards[0].SplitTo = 1, 10
	s := table.Shards[0]
	lower := Report{Shard: s.ID, Range: ident.Range{End: s.Middle()}, Generation: s.Generation + 1, Voters: s.Replicas}
	if rows := table.AbsorbReported(lower); rows != nil {
		t.Errorf("the lower half alone gives %+v", rows)
	}
	for _, number := range []ident.Shard{9, 10} {
		upper := lower
		upper.Shard, upper.Range = number, ident.Range{Start: s.Middle(), End: s.Range.End}
		if rows := table.AbsorbReported(upper); len(rows) != 2 || rows[1].ID != number || rows[0].SplitTo != 0 {
			t.Errorf("the upper half %d gives %+v", number, rows)
		}
	}
}

func TestNumbersAfterARecoveryAreNoOtherShards(t *testing.T) {
	seen := make(map[ident.Shard]bool)
	for at := ident.Slice(1); at < ident.Slices; at++ {
		n := numberAt(at, func(ident.Shard) bool { return false })
		if seen[n] || n <= ident.Slices || n > 2*ident.Slices { // an earlier release takes no report of a higher one
			t.Fatalf("slice %d gives %d", at, n)
		}
		seen[n] = true
	}
	w := newWorld(t, nodes(3, 1), Charter{Shards: 2})
	w.table.Directory.Epoch, w.groups[ident.Directory].Epoch, w.table.Pieces = 1, 1, 16
	w.table.Shards[1].SplitTo = ident.Slices + 2 // an earlier release counted up to what another slice gives
	w.settle()
	w.checkWhole()
	if n := count(w.table.Shards, func(s Shard) bool { return s.ID > 2 }); n != 14 {
		t.Errorf("there are %d new shards", n)
	}
}
