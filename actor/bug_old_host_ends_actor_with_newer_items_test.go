package actor_test

import (
	"fmt"
	"testing"

	"github.com/keelhaul/keelhaul/actor"
)

func TestBugOldHostEndsActorWithNewerItems(t *testing.T) {
	const (
		refunds   actor.Collection[Vault, string, int]           = "bills-back" // whose rows lie among the other's
		discarded actor.Collection[Vault, string, actor.Dropped] = "bills-back"
	)
	end := (*actor.Turn[Vault]).End
	for _, c := range []struct {
		others int
		stamp  bool
	}{{0, false}, {3, true}, {2 * actor.MaxScan, true}, {5000, true}} {
		d := &depot{t: t, old: !c.stamp}
		wantNoError(t, "billing", d.turn(func(t *actor.Turn[Vault]) {
			for i := range c.others {
				bills.Put(t, fmt.Sprint(i), bill{9})
			}
			bills.Put(t, "last", bill{9})
		}, actor.Holds(bills)))
		wantNoError(t, "a later release", d.turn(end, actor.Holds(paidBills)))

		wantNoError(t, "refunding", d.turn(func(t *actor.Turn[Vault]) { refunds.Put(t, "r", 5) }, actor.Holds(refunds)))
		wantNewer(t, "an unknown collection", d.turn(end, actor.Holds(bills)))
		wantNoError(t, "a dropped collection", d.turn(end, actor.Holds(bills), actor.Holds(discarded)))

		wantNoError(t, "paying", d.turn(func(t *actor.Turn[Vault]) { paidBills.Put(t, "last", paidBill{9, 5}) }, actor.Holds(paidBills)))
		wantNewer(t, "an unknown field", d.turn(end, actor.Holds(bills), actor.Holds(refunds)))
		wantNoError(t, "the release that knows it", d.turn(end, actor.Holds(paidBills), actor.Holds(refunds)))
	}
}
