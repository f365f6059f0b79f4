package freight_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/actortest"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
)

const (
	trip = actor.Key[freight.Booking](box)
	day  = 24 * time.Hour
)

func TestSettleCollectsEachCentOnce(t *testing.T) {
	w := newWorld(t)
	answer, taken := errors.New("down"), map[string]int64{}
	w.Provide(freight.Payments.Provide(func(_ context.Context, key string, d freight.Debit) (freight.DebitReceipt, error) {
		if answer == nil {
			taken[key] = d.Cents
		}
		return freight.DebitReceipt{}, answer
	}, actor.Limits{}))
	settle := func(wantSettled, wantSettling int64) {
		t.Helper()
		err := actortest.Send(w, acme, freight.Settle{})
		w.Advance(time.Minute)
		if got := actortest.Read(w, acme); err != nil || got.SettledCents != wantSettled || got.SettlingCents != wantSettling {
			t.Fatalf("got %+v, %v; want %d settled and %d settling", got, err, wantSettled, wantSettling)
		}
	}

	settle(0, 0)
	report(t, w, freight.CustomsFee{Account: acme, Cents: 900})
	settle(0, 900)
	report(t, w, freight.CustomsFee{Account: acme, Cents: 50})
	settle(0, 950)
	answer = &actor.Refusal{Reason: "declined"}
	settle(0, 0)
	answer = nil
	settle(950, 0)
	settle(950, 0)
	if len(taken) != 1 {
		t.Errorf("the provider took %v", taken)
	}
}

// handle sends a message to the booking, and wants it refused or not, and the stage after it.
func handle(t *testing.T, w *actortest.World, m actor.Message[freight.Booking], refused bool, stage freight.Stage) freight.Booking {
	t.Helper()
	err := actortest.Send(w, trip, m)
	b := actortest.Read(w, trip)
	if (err != nil) != refused || b.Stage != stage {
		t.Fatalf("%T: got %+v, %v; want the stage %s", m, b, err, stage)
	}
	return b
}

func TestABoxFromBookingToRelease(t *testing.T) {
	w := actortest.New(t, freight.Shipments, freight.Accounts, freight.Bookings)
	handle(t, w, freight.Book{Account: acme, FreightCents: 2000_00}, false, freight.Confirmed)
	handle(t, w, freight.Book{Account: acme, FreightCents: 1}, true, freight.Confirmed)
	handle(t, w, freight.Release{}, true, freight.Confirmed)
	handle(t, w, freight.Discharge{}, false, freight.InPort)
	handle(t, w, freight.CustomsHold{Reason: "x-ray"}, false, freight.InPort)
	report(t, w, freight.CustomsFee{Account: acme, Cents: 90_00}, freight.Payment{Cents: 2090_00})
	handle(t, w, freight.Release{}, true, freight.InPort)

	w.Advance(6*day + time.Hour)
	handle(t, w, freight.CustomsClear{}, false, freight.InPort)
	if b := handle(t, w, freight.Release{}, false, freight.InPort); b.Problem != "30000 cents are unpaid" {
		t.Errorf("two days of demurrage are owed: %+v", b)
	}
	report(t, w, freight.Payment{Cents: 300_00})

	deliver := actortest.Delay(w, box)
	handle(t, w, freight.Release{}, false, freight.Leaving)
	handle(t, w, freight.CustomsHold{Reason: "second thoughts"}, false, freight.Leaving)
	deliver()
	handle(t, w, freight.CustomsClear{}, false, freight.InPort)
	handle(t, w, freight.Release{}, false, freight.Released)
	w.Advance(30 * day)
	if b := actortest.Read(w, trip); b.DemurrageCents != 300_00 || b.Problem != "" {
		t.Errorf("after the release: %+v", b)
	}
}

func TestBookingNeedsCreditInTime(t *testing.T) {
	w := actortest.New(t, freight.Accounts, freight.Bookings)
	handle(t, w, freight.Book{Account: acme, FreightCents: freight.CreditLimitCents + 1}, false, freight.Rejected)
	deliver := actortest.Delay(w, acme)
	handle(t, w, freight.Book{Account: acme, FreightCents: 1}, false, freight.Requested)
	w.Advance(time.Minute)
	deliver()
	if b := actortest.Read(w, trip); b.Stage != freight.Rejected || len(actortest.History(w, trip)) != 4 || len(actortest.History(w, acme)) != 2 {
		t.Errorf("a late answer must be dropped: %+v", actortest.History(w, trip))
	}
}
