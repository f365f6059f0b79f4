package placement

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/keelhaul/keelhaul/internal/ident"
)

// checkHomes checks that every shard is on all the members of some cell, and counts the nodes in short ones.
func checkHomes(t rapid.TB, table *Table) (leftOver int) {
	t.Helper()
	cells := make(map[int][]ident.Node)
	for _, m := range table.Members {
		if m.Cell != 0 {
			cells[m.Cell] = append(cells[m.Cell], m.ID)
		}
	}
	for _, s := range table.Shards {
		if !slices.ContainsFunc(s.Replicas, func(n ident.Node) bool {
			members := cells[table.Member(n).Cell]
			return members != nil && containsAll(s.Replicas, members)
		}) {
			t.Fatalf("shard %d is on %v, and the cells are %v", s.ID, s.Replicas, cells)
		}
	}
	for _, members := range cells {
		if len(members) < table.Copies(1) {
			leftOver += len(members)
		}
	}
	return leftOver
}

// checkOnlyCells checks that each node's peers are the other members of its cell, and that all are evenly loaded.
func checkOnlyCells(t rapid.TB, table *Table) {
	t.Helper()
	if leftOver, most := checkHomes(t, table), mostPeers(table); leftOver > 0 || most != table.Copies(1)-1 {
		t.Fatalf("%d nodes are in short cells, and one has %d peers", leftOver, most)
	}
	checkSpread(t, table)
	replicas, hosts := loads(table, 0)
	checkEven(t, "replicas", replicas)
	checkEven(t, "hosted shards", hosts)
}

// fiveToAMachine is so many machines of five nodes, dealt out to zones in turn.
func fiveToAMachine(machines, zones int) []Member {
	members := nodes(5*machines, 1)
	for i := range members {
		members[i].Machine, members[i].Zone = fmt.Sprint("m", i/5), fmt.Sprint("z", i/5%zones)
	}
	return members
}

func TestFoundingLeavesOverOnlyTheRemainder(t *testing.T) {
	for _, replicas := range []int{3, 5} {
		for size := replicas; size <= 40; size++ {
			table := found(t, nodes(size, 1), Charter{Replicas: replicas})
			if leftOver := checkHomes(t, table); leftOver != size%replicas {
				t.Errorf("of %d nodes with %d replicas, %d are in short cells", size, replicas, leftOver)
			}
		}
	}
	for _, zones := range []int{1, 3, 4, 6} {
		for _, replicas := range []int{3, 5} {
			checkOnlyCells(t, found(t, fiveToAMachine(60, zones), Charter{Replicas: replicas}))
		}
	}
}

func TestALostMachineAddsLittleToEachOfManyOthers(t *testing.T) {
	table := found(t, fiveToAMachine(60, 3), Charter{})
	hosted := func(lost string) map[string]int {
		counts := make(map[string]int)
		for i := range table.Shards {
			counts[table.Member(Host(&table.Shards[i], func(n ident.Node) bool { return table.Member(n).Machine != lost })).Machine]++
		}
		return counts
	}
	before, worst := hosted(""), 0.0
	for lost := range before {
		for machine, after := range hosted(lost) {
			worst = max(worst, float64(after)/float64(before[machine]))
		}
	}
	if t.Logf("at worst a machine hosts %.2f times as much", worst); worst > 1.25 {
		t.Error("that is too much")
	}
}

func TestGrowthEndsInCellsAndCopiesLittleElse(t *testing.T) {
	for name, next := range map[string]func(size int) int{
		"one at a time, at first": func(size int) int { return size + 1 + size/60*120 },
		"by tens":                 func(size int) int { return size + 10 },
		"by doubling":             func(size int) int { return 2 * size },
		"at once":                 func(int) int { return 300 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, nodes(3, 3), Charter{})
			needless := 0
			for size := 3; size < 300; size = len(w.table.Members) {
				for len(w.table.Members) < min(next(size), 300) {
					w.join(fmt.Sprint("z", w.next%3))
				}
				needless += w.settle()
				for _, newcomer := range w.table.Members[size:] {
					needless -= w.keeps(newcomer.ID)
				}
				if len(w.table.Members)%3 == 0 {
					checkOnlyCells(t, w.table)
				}
			}
			if t.Logf("%d of %d copies were not kept by a newcomer", needless, w.copies); needless > w.copies/8 {
				t.Error("that is too many")
			}
		})
	}
}

func TestCellsAreRestoredAfterRepair(t *testing.T) {
	for name, then := range map[string]func(w *world, dead []Member){
		"the dead return": func(w *world, _ []Member) { clear(w.absent) },
		"they get new disks": func(w *world, dead []Member) {
			for _, m := range dead {
				w.wipe(m.ID)
			}
		},
		"others join in their place": func(w *world, dead []Member) {
			for _, m := range dead {
				w.join(m.Zone)
			}
			if copied := w.settle(); copied > 42*len(dead) {
				t.Errorf("%d replicas were copied", copied)
			}
			for _, m := range dead {
				w.commit(w.table.SetState(m.ID, Retired, w.up))
			}
		},
		"they are removed": func(w *world, dead []Member) {
			for _, m := range dead {
				w.commit(w.table.SetState(m.ID, Retired, w.up))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, fiveToAMachine(60, 3), Charter{})
			// Ten from each zone, no two of which share a cell.
			var dead []Member
			had := 0
			for cell := 1; cell <= 30; cell++ {
				m := w.table.Members[slices.IndexFunc(w.table.Members, func(m Member) bool { return m.Cell == cell && m.Zone == fmt.Sprint("z", cell%3) })]
				dead, had = append(dead, m), had+w.keeps(m.ID)
				w.absent[m.ID] = testGrace
			}
			if copied := w.settle(); copied > had {
				t.Errorf("copied %d replicas to replace %d", copied, had)
			}
			w.checkWhole()
			repaired := mostPeers(w.table)
			then(w, dead)
			t.Logf("at most %d peers after the repair; then %d more copies", repaired, w.settle())
			checkOnlyCells(t, w.table)
		})
	}
}

func TestDrainingEndsInCells(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		replicas := rapid.SampledFrom([]int{3, 5}).Draw(t, "replicas")
		w := newWorld(t, nodes(4*replicas, 1), Charter{Replicas: replicas})
		leavers := rapid.Permutation(everyone(w.table)).Draw(t, "order")[:replicas]
		for _, n := range leavers {
			w.commit(w.table.SetState(n, Draining, w.up))
			if rapid.Bool().Draw(t, "wait") {
				w.settle()
			}
		}
		w.settle()
		for _, n := range leavers {
			w.commit(w.table.SetState(n, Retired, w.up))
		}
		checkOnlyCells(t, w.table)
	})
}

func TestARestartChangesNoCell(t *testing.T) {
	w := newWorld(t, nodes(6, 1), Charter{})
	cellOf := func() map[ident.Node]int {
		cells := make(map[ident.Node]int)
		for _, n := range everyone(w.table)[:6] {
			cells[n] = w.table.Member(n).Cell
		}
		return cells
	}
	before := cellOf()
	w.absent[1] = testGrace / 2
	w.join("z0")
	w.settle()
	delete(w.absent, 1)
	if w.settle(); !maps.Equal(cellOf(), before) {
		t.Errorf("the cells were %v, and are %v", before, cellOf())
	}
}

func TestCellsAreRegroupedWhenMachinesArrive(t *testing.T) {
	w := newWorld(t, fiveToAMachine(1, 1), Charter{})
	for _, m := range fiveToAMachine(3, 1)[5:] {
		w.commit(w.table.Admit(m, w.up))
		w.settle()
	}
	checkOnlyCells(t, w.table)
}
