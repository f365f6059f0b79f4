//go:build !race

// The race detector has memory of its own for every page that was ever written to.

package disk

import (
	"fmt"
	"log/slog"
	"os"
	"runtime/debug"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/keelhaul/keelhaul/internal/env"
)

func TestRenewedBuffersAreNotResident(t *testing.T) {
	const buffer = 64 << 20 // so large that malloc, too, maps each by itself
	collect := func() int64 {
		debug.FreeOSMemory()
		text, err := os.ReadFile("/proc/self/statm")
		must(t, err)
		var mapped, pages int64
		_, err = fmt.Sscan(string(text), &mapped, &pages)
		must(t, err)
		return pages * int64(os.Getpagesize())
	}
	d, err := Open(env.System(slog.New(slog.DiscardHandler)), t.TempDir(), "n", WithMemory(2*memTables*buffer))
	must(t, err)
	defer d.Close()
	for range 4 { // twice to grow the buffers, and once to fill each
		for range buffer>>16 - 32 {
			must(t, d.DB.Set([]byte{0xf0}, make([]byte, 1<<16), pebble.NoSync))
		}
		must(t, d.DB.Flush())
	}

	before := collect()
	d.RenewBuffers(collect)
	if freed := before - collect(); freed < buffer*3/2 {
		t.Errorf("two buffers of %d MiB gave back %d MiB", buffer>>20, freed>>20)
	}
}
