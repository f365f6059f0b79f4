package memtable

import (
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
)

// The keys share long prefixes, are prefixes of each other, and end in zeros. The first scans race the flush.
func TestFlushAndScansGiveRowsInOrder(t *testing.T) {
	r, table, all := rand.New(rand.NewPCG(1, 1)), New(1<<20), map[string]bool{}
	for range 20_000 {
		key := "\x21" + []string{"", "\x00", "\x3f", "\xff"}[r.IntN(4)]
		for range r.IntN(9) {
			key += []string{"\x00", "\x00\x00\x00\x00\x00", "a", "\xff", "shipment/"}[r.IntN(5)]
		}
		set(table, key)
		all[key] = true
	}
	view := table.View()
	defer view.Close()
	window, want := table.Freeze(func(*Batch) {}), slices.Sorted(maps.Keys(all))
	var reading sync.WaitGroup
	for _, way := range []string{"flush", "scan", "second scan"} {
		reading.Go(func() {
			rows := window.Rows(0x21)
			if way != "flush" {
				_, rows = view.TopChanges(KindSpan(0x21))
			}
			var got []string
			for row := range rows {
				got = append(got, string(row.Key))
			}
			if !slices.Equal(got, want) {
				t.Errorf("the %s gives %d rows of %d, sorted: %v", way, len(got), len(want), slices.IsSorted(got))
			}
		})
	}
	reading.Wait()
}
