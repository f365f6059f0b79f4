package actor_test

import (
	"errors"
	"testing"

	"github.com/keelhaul/keelhaul/actor"
)

func TestBugOldNodeOverwritesNewerItem(t *testing.T) {
	d := &depot{t: t, old: true}
	wantNoError(t, "paying", d.turn(func(t *actor.Turn[Vault]) { paidBills.Put(t, "b", paidBill{9, 5}) }, actor.Holds(paidBills)))
	wantNewer(t, "Put", d.turn(func(t *actor.Turn[Vault]) { bills.Put(t, "b", bill{8}) }, actor.Holds(bills)))
	wantNewer(t, "Delete", d.turn(func(t *actor.Turn[Vault]) { bills.Delete(t, "b") }, actor.Holds(bills)))
	wantNoError(t, "another key", d.turn(func(t *actor.Turn[Vault]) { bills.Put(t, "c", bill{8}) }, actor.Holds(bills)))

	objects := actor.Convert(func(paidBill) (bill, error) { return bill{}, errors.New("paid") })
	wantNoError(t, "one that cannot be converted", d.turn(func(t *actor.Turn[Vault]) { bills.Delete(t, "b") }, actor.Holds(bills, objects)))
}
