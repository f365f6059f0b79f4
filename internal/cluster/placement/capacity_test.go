package placement

import (
	"slices"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

func TestRepairGoesAsFarAsCapacityAllows(t *testing.T) {
	const shards, each = 60, 20 // replicas on each of nine nodes
	zone, node := func(m Member) bool { return m.Zone == "z0" }, func(m Member) bool { return m.ID == 1 }
	for name, c := range map[string]struct {
		lost     func(Member) bool
		capacity Capacity
		held     int
		why      Shortage
	}{
		"an idle cluster rebuilds a zone":    {zone, Capacity{DiskPerReplica: 0.3 / each, ProcessorsPerReplica: 0.3 / each}, 0, 0},
		"a busy one none of it":              {zone, Capacity{ProcessorsPerReplica: 0.8 / each}, shards, ShortOfProcessors},
		"nor does one with slow disks":       {zone, Capacity{Overloaded: true}, shards, ShortOfProcessors},
		"one with time for three more each":  {zone, Capacity{ProcessorsPerReplica: busiestNode / (each + 3.5)}, shards - 6*3, ShortOfProcessors},
		"one with room for two more each":    {zone, Capacity{DiskPerReplica: fullestDisk / (each + 2.5)}, shards - 6*2, ShortOfRoom},
		"a busy one still rebuilds one node": {node, Capacity{ProcessorsPerReplica: 0.8 / each, Overloaded: true}, 0, 0},
		"outside its zone, if that is full":  {node, Capacity{DiskPerReplica: fullestDisk / (each + 4.5)}, 0, 0},
	} {
		w := newWorld(t, nodes(9, 3), Charter{Shards: shards})
		outlook := Outlook{Absent: w.absent, Grace: testGrace, Moves: shards, Capacities: map[ident.Node]Capacity{}}
		for _, m := range w.table.Members {
			if outlook.Capacities[m.ID] = c.capacity; c.lost(m) {
				w.absent[m.ID] = massAbsenceGrace * testGrace
			}
		}
		rows, held := PlanAndExplain(w.table, outlook)
		next := w.table.With(w.table.Version+1, rows)
		short := func(s Shard) bool {
			return slices.ContainsFunc(s.Goal(), func(n ident.Node) bool { return w.absent[n] > 0 })
		}
		if left := count(next.Shards, short); left != c.held || len(held.Shards) != left || left > 0 && len(held.Nodes(c.why)) != 6 || short(next.Directory) {
			t.Errorf("%s: %d shards stay short, and it says %v; the directory is %v", name, left, held, next.Directory)
		}
	}
}

func TestSmallZoneGetsTheLongWait(t *testing.T) {
	w := newWorld(t, nodes(6, 3), Charter{})
	for _, m := range w.table.Members {
		if m.Zone == "z0" {
			w.absent[m.ID] = 5 * testGrace
		}
	}
	if w.plan() {
		t.Fatal("began to copy a third of the cluster")
	}
}

// Node 1 is dead, and its zone's other node has room for only some of its replicas.
func TestNoKindOfMoveOverfillsADisk(t *testing.T) {
	const shards, each, most = 32, 16, 18
	for name, c := range map[string]struct {
		zones    int
		capacity Capacity
		want     int
	}{
		"spreading":        {3, Capacity{DiskPerReplica: fullestDisk / (most + 0.5)}, most},
		"balancing":        {1, Capacity{DiskPerReplica: fullestDisk / (each + 0.5)}, each},
		"fuller than most": {3, Capacity{DiskUsed: 0.9}, each},
		"unmeasured":       {3, Capacity{Unmeasured: true}, each},
	} {
		w := newWorld(t, nodes(6, c.zones), Charter{Shards: shards})
		w.absent[1] = testGrace
		outlook := Outlook{Absent: w.absent, Grace: testGrace, Moves: shards, Capacities: map[ident.Node]Capacity{4: c.capacity}}
		table := w.table
		for range 5 {
			rows := Plan(table, outlook)
			for i, s := range rows.Shards {
				rows.Shards[i].Replicas, rows.Shards[i].Target = s.Goal(), nil
			}
			table = table.With(table.Version+1, rows)
		}
		if got := count(table.Shards, func(s Shard) bool { return slices.Contains(s.Replicas, 4) }); got != c.want {
			t.Errorf("%s: node 4 has %d replicas, not %d", name, got, c.want)
		}
	}
}
