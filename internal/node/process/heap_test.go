package process

import (
	"testing"
	"time"
)

const mib = 1 << 20

func TestTheHeapKeepsItsSizeUntilTheNeedHasClearlyChanged(t *testing.T) {
	for name, c := range map[string]struct {
		size, live, perSecond, limit, want int64 // in MiB
	}{
		"a small heap is left to Go":       {live: 10, perSecond: 100, limit: 4000},
		"a busy node gets five times live": {live: 100, perSecond: 100, limit: 4000, want: 500},
		"a calm one gets what it will use": {live: 600, perSecond: 1, limit: 4000, want: 720},
		"live is somewhat more":            {size: 500, live: 140, perSecond: 100, limit: 4000, want: 500},
		"live is much more":                {size: 500, live: 160, perSecond: 100, limit: 4000, want: 800},
		"live is half, after a flush":      {size: 500, live: 50, perSecond: 100, limit: 4000, want: 500},
		"the load has gone":                {size: 3000, live: 600, perSecond: 1, limit: 4000, want: 720},
		"it stays clear of the limit":      {size: 2000, live: 1000, perSecond: 100, limit: 4000, want: 3550},
		"and takes no small steps there":   {size: 3500, live: 2000, perSecond: 100, limit: 4000, want: 3500},
	} {
		last := heapState{at: time.Unix(0, 0)}
		now := heapState{
			at: time.Unix(10, 0), live: c.live * mib, allocated: 10 * c.perSecond * mib,
			limit: c.limit * mib, overhead: 50 * mib,
		}
		if got := nextSize(c.size*mib, last, now) / mib; got != c.want {
			t.Errorf("%s: %d MiB, want %d", name, got, c.want)
		}
	}
}

func TestTheCollectorAlwaysHasRoomForAsMuchGarbageAsIsLive(t *testing.T) {
	for _, c := range []struct {
		size, live, pieces int64
		want               int
	}{
		{size: 0, live: 100, want: garbagePercent},
		{size: 1000, live: 100, want: 900},
		{size: 1000, live: 900, want: 100},
		{size: 1000, live: 800, pieces: 700, want: 25},
		{size: 1000, live: 1000, pieces: 700, want: 30},
	} {
		if got := percentFor(c.size*mib, c.pieces*mib, heapState{live: c.live * mib}); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}
