package placement

import (
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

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
