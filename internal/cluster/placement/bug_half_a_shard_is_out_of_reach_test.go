package placement

import (
	"slices"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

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
