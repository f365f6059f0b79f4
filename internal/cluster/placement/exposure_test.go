package placement

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// An operator waits for the count to reach zero, so whatever it counts the planner must mend.
func TestNothingStaysMisplaced(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		members := topology(t)
		if rapid.Bool().Draw(t, "machines ignore zones") {
			machines := rapid.IntRange(1, 6).Draw(t, "machines in all")
			for i := range members {
				members[i].Machine = fmt.Sprint("m", i%machines)
			}
		}
		w := newWorld(t, members, Charter{Shards: 8, Replicas: rapid.SampledFrom([]int{1, 3, 5}).Draw(t, "replicas")})
		away := rapid.SampledFrom(members).Draw(t, "away").Zone
		for _, m := range members {
			if m.Zone == away {
				w.absent[m.ID] = 20 * testGrace
			}
		}
		w.settle()
		clear(w.absent)
		w.settle()
		exposure := w.table.Exposure(w.up)
		if i := slices.IndexFunc(w.table.Shards, func(s Shard) bool { return exposure.inOneZone(&s) }); i >= 0 || exposure.inOneZone(&w.table.Directory) {
			t.Fatalf("a group is misplaced for good: %+v", w.table)
		}
	})
}

// The nodes that were given no zone are one zone to the planner, and an empty answer means that all is well.
func TestNodesWithoutAZoneCanBeIndispensable(t *testing.T) {
	members := nodes(6, 3)
	for i := range 4 {
		members[i].Zone = ""
	}
	if zone := found(t, members, Charter{}).Exposure(func(ident.Node) bool { return true }).Zone(); zone == "" {
		t.Error("four of six nodes are in one of three zones, and it is not named")
	}
}
