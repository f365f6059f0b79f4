package freight_test

import (
	"math"
	"testing"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/actortest"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
)

// A fee comes before the shipment has answered the booking, or after. If the box is then in port, it must stay.
func TestBugBoxLeavesWithAFeeUnpaid(t *testing.T) {
	for _, answered := range []bool{false, true} {
		w := actortest.New(t, freight.Shipments, freight.Accounts, freight.Bookings)
		handle(t, w, freight.Book{Account: acme, FreightCents: 100}, false, freight.Confirmed)
		handle(t, w, freight.Discharge{}, false, freight.InPort)
		report(t, w, freight.Payment{Cents: 100})

		deliverQuestion, deliverAnswer := actortest.Delay(w, box), actortest.Delay(w, trip)
		for range 2 {
			if err := actortest.Send(w, trip, freight.Release{}); err != nil {
				t.Fatal(err)
			}
		}
		if answered {
			deliverQuestion()
		}
		report(t, w, freight.CustomsFee{Account: acme, Cents: 900})
		atFee := actortest.Read(w, trip).Stage
		deliverQuestion()
		deliverAnswer()
		if end := actortest.Read(w, trip).Stage; end != freight.InPort && (atFee == freight.InPort || !answered) {
			t.Errorf("the box was %s after the fee, and is now %s", atFee, end)
		}
	}
}

// Every fee that is acknowledged is charged, also after a client has sent one of 2^63-1 cents.

func TestBugFeeNeverCharged(t *testing.T) {
	const account actor.Key[freight.Account] = "acme"
	w := actortest.New(t, freight.Shipments, freight.Accounts)
	var acknowledged int64
	for box, cents := range []int64{math.MaxInt64, 900, 900, 900} {
		key := actor.Key[freight.Shipment](rune('a' + box))
		if _, err := actortest.Ask(w, key, freight.CustomsFee{Account: account, Cents: cents}); err == nil {
			acknowledged++
		}
	}
	if charges := actortest.Read(w, account).Charges; charges != acknowledged {
		t.Errorf("%d fees were acknowledged, and the account has %d charges", acknowledged, charges)
	}
}
