package calls_test

import (
	"testing"

	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/base/api"
)

func TestErasureThatIsReplayedAfterItsFeesCollectsThemOnce(t *testing.T) {
	replayErasedAccount(t, "first fee", "settle", "second fee", "erase")
}

// replayErasedAccount loses two fees, their debit and the account's erasure, and sends them again in some order.
func replayErasedAccount(t *testing.T, order ...string) {
	afterEachLoss(t, func(s *shop, mark loss) {
		play := func(ids ...string) {
			for _, id := range ids {
				if cents, ok := map[string]int{"first fee": 500, "second fee": 300}[id]; ok {
					s.send("shipment/1/customs_fee", id, map[string]any{"account": "acme", "cents": cents})
				} else if id == "erase" {
					s.send("account/acme/"+api.EraseMessage, id, struct{}{})
				} else {
					s.send("account/acme/settle", id, freight.Settle{})
				}
			}
		}
		lose := mark(s)
		play("first fee", "second fee", "settle", "erase")
		s.wantTaken(800)
		lose()
		play(order...)
		s.release()
		play("a new settle")
		s.wantTaken(800)
	})
}
