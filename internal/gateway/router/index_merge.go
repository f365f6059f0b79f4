package router

import (
	"context"
	"math"
	"slices"
	"sync"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/journal"
)

// run is the first places that some slices have, in order.
type run struct {
	slices ident.Range
	places []journal.IndexPlace
}

// fetchRuns returns runs that cover some slices, each of up to limit places that come after one.
type fetchRuns func(ctx context.Context, in ident.Range, after journal.IndexPlace, limit int) ([]run, error)

// source is slices that may have more places, all of which come after one.
type source struct {
	slices ident.Range
	after  journal.IndexPlace
}

// mergeFirst returns the first places of all shards that come after one, and whether there may be more.
//
// To ask each for a whole page would cost as many pages as there are shards. So each is first asked for a little over
// its share, which is enough where values differ, since actors are hashed. Where many are equal they come slice by slice, and
// the page lies in a few shards. So then those that hold it up are asked for the rest: the first, then the first two, then four.
func mergeFirst(ctx context.Context, shards []ident.Range, after journal.IndexPlace, limit int, fetch fetchRuns) (first []journal.IndexPlace, more bool, _ error) {
	var open []source
	for _, in := range shards {
		open = append(open, source{in, after})
	}
	for asked, extra, wave := len(open), 0, 1; ; wave *= 2 {
		var mu sync.Mutex
		asking := open[:asked]
		open = open[asked:]
		err := inParallel(ctx, asking, func(ctx context.Context, s source) error {
			quota := min(shareOf(limit, s.slices)+extra, limit)
			runs, err := fetch(ctx, s.slices, s.after, quota)
			mu.Lock()
			defer mu.Unlock()
			for _, r := range runs {
				if first = append(first, r.places...); len(r.places) >= quota {
					open = append(open, source{r.slices, r.places[len(r.places)-1]})
				}
			}
			return err
		})
		if err != nil {
			return nil, false, err
		}
		slices.SortFunc(first, journal.IndexPlace.Compare)
		slices.SortFunc(open, func(a, b source) int { return a.after.Compare(b.after) })
		sure := len(first) // how many of them no other place can come before
		if len(open) > 0 {
			sure, _ = slices.BinarySearchFunc(first, open[0].after, journal.IndexPlace.Compare)
			sure++
		}
		if sure >= limit || len(open) == 0 {
			return first[:min(limit, len(first))], len(open) > 0 || len(first) > limit, nil
		}
		wave = min(wave, len(open))
		asked, extra = wave, (limit-sure)/wave
	}
}

// shareOf is how many of a page's actors some slices have at most, but for one time in ten thousand.
func shareOf(limit int, in ident.Range) int {
	mean := float64(limit) * float64(in.End-in.Start) / ident.Slices
	return int(mean+4*math.Sqrt(mean)) + 2
}
