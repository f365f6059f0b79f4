package actor_test

import (
	"fmt"
	"testing"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/app"
)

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
