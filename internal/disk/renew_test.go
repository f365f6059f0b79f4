package disk

import (
	"log/slog"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/internal/env"
)

func TestRenewalGoesOnUntilItHasWorked(t *testing.T) {
	const buffer, resident = 1 << 30, 100 << 30 // beside which the real ones are nothing
	for name, c := range map[string]struct {
		written int
		changes []int64 // in what is resident, from each collection to the next
		want    int     // collections
	}{
		"little was written":      {wornAfter / 2, nil, 0},
		"both are untouched":      {wornAfter, []int64{0, 0, 0, -buffer}, 5},
		"the second is cleared":   {wornAfter, []int64{0, 0, buffer, 0, 0, -2 * buffer}, 7},
		"all are cleared":         {wornAfter, append(slices.Repeat([]int64{buffer}, maxHeld), -resident), maxHeld + 2},
		"the old ones go late":    {wornAfter, []int64{0, 0, 0, 0, 0, -buffer}, 7},
		"the system does not say": {wornAfter, nil, 4 + maxQueue},
	} {
		t.Run(name, func(t *testing.T) {
			e := env.System(slog.New(slog.DiscardHandler))
			e.FS = vfs.NewMem()
			d, err := Open(e, "/data", "n")
			must(t, err)
			defer d.Close()
			key := []byte{0xf0}
			must(t, d.DB.Set(key, make([]byte, c.written), pebble.NoSync))

			collections, now := 0, int64(resident)
			collect := func() int64 {
				if collections > 0 && collections <= len(c.changes) {
					now += c.changes[collections-1]
				}
				collections++
				return now
			}
			d.RenewBuffers(collect)
			d.RenewBuffers(collect) // has nothing to do
			if collections != c.want {
				t.Errorf("%d collections, want %d", collections, c.want)
			}
			size := 0
			must(t, d.get(key, func(value []byte) error { size = len(value); return nil }))
			if size != c.written {
				t.Errorf("the row has %d bytes of %d", size, c.written)
			}
		})
	}
}

func TestRenewalEndsWhenTheDiskFails(t *testing.T) {
	e := env.System(slog.New(slog.DiscardHandler))
	e.FS = vfs.NewMem()
	d, err := Open(e, "/data", "n")
	must(t, err)
	must(t, d.DB.Set([]byte{0xf0}, make([]byte, wornAfter), pebble.NoSync))
	collections := 0
	d.RenewBuffers(func() int64 {
		if collections++; collections == 2 {
			d.Fail(syscall.EIO)
		}
		return 0
	})
	must(t, d.Close()) // which fails if an iterator is left open
}

func TestRenewalGivesWayToWorkAndIsTriedAgain(t *testing.T) {
	e := env.System(slog.New(slog.DiscardHandler))
	e.FS = vfs.NewMem()
	d, err := Open(e, "/data", "n")
	must(t, err)
	defer d.Close()
	must(t, d.DB.Set([]byte{0xf0}, make([]byte, wornAfter), pebble.NoSync))
	for range 2 {
		collections := 0
		d.RenewBuffers(func() int64 {
			collections++
			must(t, d.DB.Set([]byte{0xf1}, make([]byte, busyAfter), pebble.NoSync))
			return 0
		})
		if collections != 1 {
			t.Fatalf("%d collections, want only the first", collections)
		}
	}
}
