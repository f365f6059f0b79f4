package router

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/journal"
)

// The table has 32 shards, each of which has split since.
func TestMergeGivesEveryPlaceInOrderAndFetchesFewMore(t *testing.T) {
	const total, width, limit = 10_000, ident.Slices / 64, 1000
	for _, values := range []uint32{1, 3, 40, 1 << 30} {
		r := rand.New(rand.NewPCG(1, 1))
		var all, got []journal.IndexPlace
		var held [64][]journal.IndexPlace
		for i := range uint64(total) {
			all = append(all, binary.BigEndian.AppendUint64(nil, uint64(r.Uint32N(values))<<32|r.Uint64N(ident.Slices)<<16|i))
		}
		slices.SortFunc(all, journal.IndexPlace.Compare)
		for _, p := range all {
			shard := binary.BigEndian.Uint16(p[4:]) / width
			held[shard] = append(held[shard], p)
		}
		var table []ident.Range
		for start := ident.Slice(0); start < ident.Slices; start += 2 * width {
			table = append(table, ident.Range{Start: start, End: start + 2*width})
		}
		var fetched atomic.Int64
		fetch := func(_ context.Context, in ident.Range, after journal.IndexPlace, limit int) (runs []run, _ error) {
			for ; in.Start < in.End; in.Start += width {
				rest := slices.DeleteFunc(slices.Clone(held[in.Start/width]), func(p journal.IndexPlace) bool { return p.Compare(after) <= 0 })
				runs = append(runs, run{ident.Range{Start: in.Start, End: in.Start + width}, rest[:min(limit, len(rest))]})
				fetched.Add(int64(min(limit, len(rest))))
			}
			return runs, nil
		}
		for after, more := journal.IndexPlace(nil), true; more; after = got[len(got)-1] {
			var page []journal.IndexPlace
			page, more, _ = mergeFirst(t.Context(), table, after, limit, fetch)
			if got = append(got, page...); more && len(page) != limit {
				t.Fatalf("%d values: a page has %d places", values, len(page))
			}
		}
		t.Logf("%d values: fetched %d places", values, fetched.Load())
		if slices.CompareFunc(got, all, journal.IndexPlace.Compare) != 0 || fetched.Load() > 4*total {
			t.Errorf("%d values: got %d places of %d, perhaps out of order, and fetched %d", values, len(got), total, fetched.Load())
		}
	}
}
