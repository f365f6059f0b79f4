package freight_test

import (
	"math"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/actortest"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
)

const (
	box  actor.Key[freight.Shipment] = "MSKU 305/4"
	acme actor.Key[freight.Account]  = "acme"
)

type event = actor.Question[freight.Shipment, freight.Receipt]

func newWorld(t *testing.T) *actortest.World {
	return actortest.New(t, freight.Shipments, freight.Accounts)
}

// report sends events to the box, which must accept each and count it.
func report(t *testing.T, w *actortest.World, events ...event) {
	t.Helper()
	for _, e := range events {
		want := actortest.Read(w, box).Events + 1
		if receipt, err := actortest.Ask(w, box, e); err != nil || receipt.Events != want {
			t.Fatalf("%+v: got %+v, %v; want event %d", e, receipt, err, want)
		}
	}
}

func TestFeesAreChargedToTheAccount(t *testing.T) {
	w := newWorld(t)
	report(t, w,
		freight.CarrierEvent{Code: "HELD", Note: "x-ray"},
		freight.CustomsFee{Account: acme, Cents: 900},
		freight.CustomsFee{Account: acme, Cents: 50},
		freight.Payment{Cents: 400},
	)

	if got, want := actortest.Read(w, box), (freight.Shipment{Events: 4, Status: "HELD", Fees: 2, FeesCents: 950, PaidCents: 400}); !reflect.DeepEqual(got, want) {
		t.Errorf("shipment = %+v, want %+v", got, want)
	}
	if got, want := actortest.Read(w, acme), (freight.Account{Charges: 2, ChargedCents: 950}); !reflect.DeepEqual(got, want) {
		t.Errorf("account = %+v, want %+v", got, want)
	}
	if got := actortest.History(w, acme)[1]; got.From != "shipment/MSKU 305/4" || got.Body != `{"shipment":"MSKU 305/4","number":2,"cents":50}` {
		t.Errorf("second charge = %+v", got)
	}
}

func TestRefusalsChangeNothing(t *testing.T) {
	for name, e := range map[string]event{
		"free fee":          freight.CustomsFee{Account: acme},
		"negative fee":      freight.CustomsFee{Account: acme, Cents: -1},
		"overflowing fee":   freight.CustomsFee{Account: acme, Cents: math.MaxInt64},
		"no account":        freight.CustomsFee{Cents: 1},
		"overlong account":  freight.CustomsFee{Account: actor.Key[freight.Account](strings.Repeat("a", 257)), Cents: 1},
		"empty payment":     freight.Payment{},
		"overflowing total": freight.Payment{Cents: math.MaxInt64},
		"nameless deadline": freight.SetDeadline{DueMs: 1},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			report(t, w, freight.CustomsFee{Account: acme, Cents: 1}, freight.Payment{Cents: 1})
			shipment, account := actortest.Read(w, box), actortest.Read(w, acme)

			if _, err := actortest.Ask(w, box, e); err == nil {
				t.Error("accepted")
			}
			if !reflect.DeepEqual(actortest.Read(w, box), shipment) || !reflect.DeepEqual(actortest.Read(w, acme), account) {
				t.Errorf("left %+v and %+v", actortest.Read(w, box), actortest.Read(w, acme))
			}
		})
	}
}

func TestAFullAccountKeepsAChargeThatItCannotBook(t *testing.T) {
	w := newWorld(t)
	w.AllowParking()
	actortest.Send(w, acme, freight.Charge{Cents: math.MaxInt64})
	report(t, w, freight.CustomsFee{Account: acme, Cents: 1})

	if got, want := actortest.Read(w, acme), (freight.Account{Charges: 1, ChargedCents: math.MaxInt64}); !reflect.DeepEqual(got, want) {
		t.Errorf("account = %+v, want %+v", got, want)
	}
	if parked := w.Parked(); len(parked) != 1 || parked[0].Message != "charge" {
		t.Errorf("parked = %+v, want the charge", parked)
	}
}

func TestDeadlines(t *testing.T) {
	w := newWorld(t)
	in := func(d time.Duration) int64 { return w.Now().Add(d).UnixMilli() }
	expectFired := func(want int64) {
		t.Helper()
		if got := actortest.Read(w, box).DeadlinesFired; got != want {
			t.Fatalf("at %v, %d deadlines have fired, want %d", w.Now(), got, want)
		}
	}

	report(t, w,
		freight.SetDeadline{Name: "pickup", DueMs: in(time.Hour)},
		freight.SetDeadline{Name: "pickup", DueMs: in(48 * time.Hour)},
		freight.SetDeadline{Name: "papers", DueMs: in(2 * time.Hour)},
		freight.CancelDeadline{Name: "papers"},
		freight.CancelDeadline{Name: "never set"},
		freight.SetDeadline{Name: "doomsday", DueMs: math.MaxInt64},
	)
	w.Advance(48*time.Hour - time.Millisecond)
	expectFired(0)
	w.Advance(time.Millisecond)
	expectFired(1)

	report(t, w, freight.SetDeadline{Name: "overdue", DueMs: math.MinInt64})
	expectFired(2)
	w.Advance(100 * 365 * 24 * time.Hour)
	expectFired(2)
	if got := actortest.Read(w, box).Events; got != 7 {
		t.Errorf("events = %d, want 7: a deadline that fires is not an event", got)
	}
}
