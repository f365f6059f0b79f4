package placement

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// checkPeers wants few peers on average, and for every node more than one set's worth.
func checkPeers(t *testing.T, table *Table, meanAtMost float64) {
	t.Helper()
	counts := peers(table)
	var mean float64
	for _, n := range counts {
		mean += float64(n) / float64(len(counts))
	}
	t.Logf("%d to %d peers, and %.1f on average", slices.Min(counts), slices.Max(counts), mean)
	if mean > meanAtMost || slices.Min(counts) < 4 {
		t.Errorf("want at least 4, and at most %v on average", meanAtMost)
	}
}

func TestGrowthKeepsPeersFewAndCopiesOnlyToNewcomers(t *testing.T) {
	for name, next := range map[string]func(size int) int{
		"by tens":     func(size int) int { return size + 10 },
		"by doubling": func(size int) int { return 2 * size },
		"at once":     func(int) int { return 300 },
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
			}
			if needless > w.copies/100 {
				t.Errorf("%d of %d copies were not kept by a newcomer", needless, w.copies)
			}
			checkPeers(t, w.table, 12)
		})
	}
}

func TestRepairAndReturnKeepPeersFew(t *testing.T) {
	w := newWorld(t, nodes(300, 3), Charter{})
	for i := range 30 {
		w.absent[w.table.Members[9*i].ID] = testGrace
	}
	w.settle()
	clear(w.absent)
	w.settle()
	checkPeers(t, w.table, 9)
}

// Only founding aims to spread a machine's shards over many others, so this bounds how much of that is lost.
func TestGrowthAndRepairKeepMachinesApart(t *testing.T) {
	members := nodes(300, 1)
	for i := range members {
		members[i].Machine, members[i].Zone = fmt.Sprint("m", i/5), fmt.Sprint("z", i/5%3)
	}
	w := newWorld(t, members[:15], Charter{})
	check := func() {
		w.settle()
		checkSpread(t, w.table)
		hosted := func(lost string) map[string]int {
			var hosts []ident.Node
			for i := range w.table.Shards {
				hosts = append(hosts, Host(&w.table.Shards[i], func(n ident.Node) bool { return w.table.Member(n).Machine != lost }))
			}
			return census(w.table, hosts, machineOf)
		}
		before := hosted("")
		for lost := range before {
			for machine, after := range hosted(lost) {
				if float64(after) > 1.3*float64(before[machine]) {
					t.Errorf("without %s, %s hosts %d shards and not %d", lost, machine, after, before[machine])
				}
			}
		}
	}
	for _, m := range members[15:] {
		w.commit(w.table.Admit(m, w.up))
	}
	check()
	for _, m := range members[:5] {
		w.absent[m.ID] = time.Hour
	}
	w.settle()
	clear(w.absent)
	check()
}
