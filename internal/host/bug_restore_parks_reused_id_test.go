package host_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
)

// A restore moves a sender's numbers on as a recovery does, but leaves no mail whose turn is lost.
// Only a real recovery casts doubt on the next use of an id, and a later restore does not lift that.
func TestBugRestoreParksMailOfAnIDUsedAgain(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		const restore = api.RecoveriesPerRestore
		bank, random, asked := w.withBank(), rand.New(rand.NewPCG(1, 2)), []uint64(nil)
		counts := []uint64{0, restore, 3 * restore, 3*restore + 1, 4*restore + 1}
		for _, recoveries := range counts {
			use := app.Cause(nil).Then(0, "id").Use(random)
			w.relayPast(w.ordersOf(use, recoveries*(afterRecovery-1)+1, "x"), func(uint64) bool {
				asked = append(asked, recoveries)
				return false
			})
		}
		if _, keys, _ := bank.seen(); keys != len(counts) || !slices.Equal(asked, counts[3:]) {
			t.Errorf("%d payments have %d keys, and the operator was asked after %v recoveries", len(counts), keys, asked)
		}
	})
}
