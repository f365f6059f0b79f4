//go:build openbugs

package actor_test

import (
	"testing"

	"github.com/keelhaul/keelhaul/actor"
)

// Beyond its first items End goes by their shapes, and those that were saved before cluster version 7 have none.
func TestBugEndDeletesUnjudgedItems(t *testing.T) {
	d := &depot{t: t}
	fill(d, bill{9})
	wantNoError(t, "putting", d.turn(func(t *actor.Turn[Vault]) { paidBills.Put(t, "last", paidBill{9, 5}) }, actor.Holds(paidBills)))
	if d.turn((*actor.Turn[Vault]).End, actor.Holds(bills)) == nil {
		t.Error("an item with a later release's field was deleted unread")
	}
}
