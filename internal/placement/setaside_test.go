package placement

import (
	"testing"

	"github.com/keelhaul/keelhaul/internal/ident"
)

func TestSalvagePrefersWholeActorsToLastEntriesAndSaysSo(t *testing.T) {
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
	for name, c := range map[string]struct {
		whole   []Holding
		keeper  ident.Node
		forgone uint64
	}{
		"the whole one is ahead":             {holding(4, 101), 11, 0},
		"it is a little behind":              {holding(4, 97), 11, 3},
		"it has missed an election, or more": {holding(3, 20), 12, 0},
	} {
		survivors := map[ident.Node][]Holding{11: c.whole, 12: holding(4, 100, hole)}
		plan := table.Salvage(survivors, 11, Member{ID: 11, Name: "a"}, Member{ID: 12, Name: "b"})
		if r := plan.Rescues[1]; r.Keeper != c.keeper || r.Forgone != c.forgone {
			t.Errorf("%s: the keeper is %v, and %d entries are forgone", name, r.Keeper, r.Forgone)
		}
	}
}
