package freight_test

import (
	"testing"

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
