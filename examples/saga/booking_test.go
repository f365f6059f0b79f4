package saga

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/actortest"
)

func TestEveryEndingOfABooking(t *testing.T) {
	const ours, vessel = actor.Key[Booking]("ours"), actor.Key[Vessel]("ever-given")
	for name, c := range map[string]struct {
		full, slowVessel, declined, noRefunds bool
		providerDown                          time.Duration

		stage, problem string
		hasSlot        bool
		paid           int
	}{
		"all goes well":           {stage: "confirmed", hasSlot: true, paid: slotCents},
		"a short outage":          {providerDown: time.Minute, stage: "confirmed", hasSlot: true, paid: slotCents},
		"the vessel is full":      {full: true, stage: "cancelled", problem: "the vessel is full"},
		"the vessel answers late": {slowVessel: true, stage: "cancelled", problem: actor.ErrTimeout.Error()},
		"the card is declined":    {declined: true, stage: "cancelled", problem: "declined"},
		"the payment comes late":  {providerDown: 90 * time.Minute, stage: "refunded", problem: "expired"},
		"the refund is refused":   {providerDown: 90 * time.Minute, noRefunds: true, stage: "cancelled", problem: "refund by hand: no refunds", paid: slotCents},
	} {
		t.Run(name, func(t *testing.T) {
			w := actortest.New(t, Bookings, Vessels)
			back, paid := w.Now().Add(c.providerDown), map[Receipt]int{}
			w.Provide(
				Payments.Provide(func(_ context.Context, _ string, p Payment) (Receipt, error) {
					if w.Now().Before(back) {
						return "", errors.New("503")
					} else if c.declined {
						return "", &actor.Refusal{Reason: "declined"}
					}
					paid[Receipt(p.Booking)] += p.Cents
					return Receipt(p.Booking), nil
				}, actor.Limits{}),
				Refunds.Provide(func(_ context.Context, _ string, r Receipt) (struct{}, error) {
					if c.noRefunds {
						return struct{}{}, &actor.Refusal{Reason: "no refunds"}
					}
					paid[r] -= slotCents
					return struct{}{}, nil
				}, actor.Limits{}))
			book := func(key actor.Key[Booking]) {
				if err := actortest.Send(w, key, Book{vessel}); err != nil {
					t.Fatal(err)
				}
			}

			if c.full {
				book("first")
				book("second")
			}
			deliver := actortest.Delay(w, vessel)
			book(ours)
			if c.slowVessel {
				w.Advance(2 * time.Minute)
			}
			deliver()
			w.Advance(2 * time.Hour)

			if got, want := actortest.Read(w, ours), (Booking{vessel, c.stage, c.problem}); got != want {
				t.Errorf("the booking is %+v, want %+v", got, want)
			}
			if got := slices.Contains(actortest.Read(w, vessel).Bookings, ours); got != c.hasSlot {
				t.Errorf("it has a slot: %v, want %v", got, c.hasSlot)
			}
			if got := paid[Receipt(ours)]; got != c.paid {
				t.Errorf("the customer has paid %d, want %d", got, c.paid)
			}
		})
	}
}
