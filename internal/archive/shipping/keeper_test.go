package shipping

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

func TestALogIsKeptUntilItIsShippedOrHasWaitedForHours(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var k keeper
		on := api.Archiving{Place: "/archive", StartedMs: 1}
		wants := func(when string, settings api.Archiving, index uint64) {
			t.Helper()
			if got := k.archived(settings, 1); got != index {
				t.Errorf("%s: it lets go of %d, and not %d", when, got, index)
			}
		}
		wants("without an archive", api.Archiving{}, math.MaxUint64)
		wants("before any news", on, 0)
		k.hear(on, map[ident.Shard]uint64{1: 7})
		time.Sleep(keepAtMost)
		k.hear(on, map[ident.Shard]uint64{1: 7})
		wants("while the archive stands still", on, 7)
		time.Sleep(time.Second)
		wants("after that", on, math.MaxUint64)
		k.hear(on, map[ident.Shard]uint64{1: 9})
		wants("once it has moved", on, 9)
		on.StartedMs++
		wants("for the next archive", on, 0)
	})
}
