package actor_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/app"
)

// depot is an actor whose collections outlast its releases.
type depot struct {
	t    *testing.T
	rows app.Overlay
	old  bool // its items are plain JSON, as they were before cluster version 7
}

// errand runs whatever the test has put in onErrand.
type errand struct{}

var onErrand func(*actor.Turn[Vault])

func (errand) Apply(t *actor.Turn[Vault]) error { onErrand(t); return nil }

// turn has a release that holds some collections take one turn.
func (d *depot) turn(do func(*actor.Turn[Vault]), holds ...actor.Part[Vault]) error {
	d.t.Helper()
	onErrand = do
	in := input("{}", app.State{})
	in.Rows = &d.rows
	typ := compile(d.t, actor.Define("gauge", append(holds, actor.On[errand]("errand"))...))
	out, err := typ.Handlers["errand"].Run(in)
	for _, r := range out.Rows {
		if name, _, item := strings.Cut(r.Name, "/"); d.old && item && r.Value != nil {
			r.Value, _ = typ.ViewItem(name, r.Value)
		} else if d.old {
			r.Value = app.Unstamped(r.Value)
		}
		d.rows.Set(r)
	}
	return err
}

func wantNewer(t *testing.T, what string, err error) {
	t.Helper()
	if !errors.Is(err, app.ErrNewer) {
		t.Errorf("%s: got %v, and should wait for the upgrade", what, err)
	}
}

func wantNoError(t *testing.T, what string, err error) {
	t.Helper()
	if err != nil {
		t.Errorf("%s: %v", what, err)
	}
}

// Two releases of a collection.
type (
	bill     struct{ Cents int }
	paidBill struct{ Cents, Paid int }
)

const (
	bills     actor.Collection[Vault, string, bill]     = "bills"
	paidBills actor.Collection[Vault, string, paidBill] = "bills"
)

// put makes a value the only one in a depot, and get reads it as a type of another release.
func put[V any](d *depot, value V, earlier ...actor.Conversion) {
	d.t.Helper()
	c := actor.Collection[Vault, string, V]("things")
	d.rows = app.Overlay{}
	wantNoError(d.t, "saving", d.turn(func(t *actor.Turn[Vault]) { c.Put(t, "k", value) }, actor.Holds(c, earlier...)))
}

func get[V any](d *depot, earlier ...actor.Conversion) (value V, err error) {
	d.t.Helper()
	c := actor.Collection[Vault, string, V]("things")
	err = d.turn(func(t *actor.Turn[Vault]) { value, _ = c.Get(t, "k") }, actor.Holds(c, earlier...))
	return value, err
}
