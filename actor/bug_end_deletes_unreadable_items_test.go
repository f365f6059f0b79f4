package actor_test

import (
	"testing"

	"github.com/keelhaul/keelhaul/actor"
)

// Two releases of a union.
type (
	entry      any
	laterEntry any
)

func init() {
	actor.Kinds(map[string]entry{"bill": bill{}})
	actor.Kinds(map[string]laterEntry{"bill": paidBill{}})
}

// endAfterLast has one release put the last of many items, and the one that put the others end the actor.
func endAfterLast[Old, New any](t *testing.T, others Old, last New) error {
	d := &depot{t: t}
	fill(d, others)
	newer := actor.Collection[Vault, string, New]("bills")
	wantNoError(t, "putting", d.turn(func(t *actor.Turn[Vault]) { newer.Put(t, "last", last) }, actor.Holds(newer)))
	return d.turn((*actor.Turn[Vault]).End, actor.Holds(actor.Collection[Vault, string, Old]("bills")))
}

func TestBugEndDeletesUnreadableItems(t *testing.T) {
	wantNewer(t, "a new field in a union", endAfterLast[entry, laterEntry](t, bill{9}, paidBill{9, 5}))
	wantNoError(t, "the same union", endAfterLast[entry, entry](t, bill{9}, bill{9}))
	if endAfterLast(t, int8(9), int64(900)) == nil {
		t.Error("a number that does not fit was deleted")
	}
}

func TestBugBulkDeleteOverruns(t *testing.T) {
	const lists actor.Collection[Vault, string, []*bill] = "things"
	long := make([]*bill, 2000)
	for i := range long {
		long[i] = &bill{i}
	}
	d := &depot{t: t}
	put(d, long)
	saved := d.rows.Over(nil)
	allocations := testing.AllocsPerRun(3, func() {
		d.rows = *saved.Over(nil)
		wantNoError(t, "deleting", d.turn(func(t *actor.Turn[Vault]) { lists.Delete(t, "k") }, actor.Holds(lists)))
	})
	if allocations > float64(len(long)) {
		t.Errorf("an item of the release's own shape was decoded: %v allocations", allocations)
	}
}
