package placement

import (
	"fmt"
	"slices"
	"testing"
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
