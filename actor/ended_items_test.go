package actor_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/app"
)

// earlyGrade and lateGrade have one shape, and the second has a name that the first lacks.
type (
	earlyGrade int
	lateGrade  int
)

func (earlyGrade) MarshalText() ([]byte, error) { return []byte("standard"), nil }
func (lateGrade) MarshalText() ([]byte, error)  { return []byte("express"), nil }
func (*lateGrade) UnmarshalText([]byte) error   { return nil }

func (*earlyGrade) UnmarshalText(text []byte) error {
	if string(text) != "standard" {
		return errors.New("no such grade")
	}
	return nil
}

func TestBugEndDeletesUnjudgedItems(t *testing.T) {
	d := &depot{t: t, old: true}
	fill(d, bill{9})
	wantNoError(t, "putting", d.turn(func(t *actor.Turn[Vault]) { paidBills.Put(t, "last", paidBill{9, 5}) }, actor.Holds(paidBills)))
	if d.turn((*actor.Turn[Vault]).End, actor.Holds(bills)) == nil {
		t.Error("an item with a later release's field was deleted unread")
	}
	d.old = false
	fill(d, bill{9})
	wantNewer(t, "the only item without a stamp", d.turn((*actor.Turn[Vault]).End, actor.Holds(bills)))

	if endAfterLast(t, earlyGrade(0), lateGrade(0)) == nil {
		t.Error("an item with a later release's name was deleted unread")
	}
	wantNoError(t, "the same names", endAfterLast(t, earlyGrade(0), earlyGrade(0)))
	type quotedBill struct {
		Cents int `json:",string"`
	}
	wantNoError(t, "quotes, which are only for clients", endAfterLast(t, bill{9}, quotedBill{9}))
}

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

// fill puts more items than End judges unless it has a reason to.
func fill[V any](d *depot, value V, earlier ...actor.Conversion) {
	d.t.Helper()
	c := actor.Collection[Vault, string, V]("bills")
	wantNoError(d.t, "filling", d.turn(func(t *actor.Turn[Vault]) {
		for i := range actor.MaxScan + 200 {
			c.Put(t, fmt.Sprint(i), value)
		}
	}, actor.Holds(c, earlier...)))
}

func TestBugEndRefusesReadableItems(t *testing.T) {
	type (
		oldBill   struct{ Pence int }
		notedBill struct {
			Cents int
			Note  string `json:",omitzero"`
		}
	)
	const notedBills actor.Collection[Vault, string, notedBill] = "bills"
	end := (*actor.Turn[Vault]).End

	d := &depot{t: t}
	fill(d, oldBill{9})
	fill(d, bill{9}, actor.Convert(func(old oldBill) (bill, error) { return bill{old.Pence}, nil }))
	wantNoError(t, "no old item is left", d.turn(end, actor.Holds(bills)))
	length, _ := d.rows.Get(app.LengthRow("bills"))
	if _, shapes := app.CutStamp(length); len(shapes) != 1 {
		t.Errorf("the length still has the shapes %q, so End would read every item", shapes)
	}

	fill(d, notedBill{Cents: 9})
	wantNoError(t, "the new field has no value", d.turn(end, actor.Holds(bills)))
	wantNoError(t, "noting", d.turn(func(t *actor.Turn[Vault]) { notedBills.Put(t, "last", notedBill{9, "paid"}) }, actor.Holds(notedBills)))
	wantNewer(t, "it has one in the last item", d.turn(end, actor.Holds(bills)))

	d.rows = app.Overlay{}
	fill(d, struct{ Cents *int }{new(9)})
	wantNoError(t, "no pointer is nil", d.turn(end, actor.Holds(bills)))
}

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
