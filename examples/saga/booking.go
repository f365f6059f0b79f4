// Package saga books a slot on a vessel and pays for it, and undoes whichever step was done if the other fails.
// docs/actors.md walks through it.
package saga

import (
	"errors"
	"time"

	"github.com/keelhaul/keelhaul/actor"
)

// The payment provider's two operations.
const (
	Payments actor.Service[Payment, Receipt]  = "payments"
	Refunds  actor.Service[Receipt, struct{}] = "refunds"
)

// Payment asks the provider to charge for a booking.
type Payment struct {
	Booking actor.Key[Booking] `json:"booking"`
	Cents   int                `json:"cents"`
}

// Receipt is the provider's reference for a payment.
type Receipt string

// Bookings coordinate the saga, one actor for each run of it.
var Bookings = actor.Define("booking",
	actor.On[Book]("book"),
	actor.OnAnswer[Reserved]("reserved"),
	actor.OnAnswer[Paid]("paid"),
	actor.On[Expire]("expire", actor.Internal),
	actor.OnAnswer[Refunded]("refunded"),
)

// Booking is how far the saga has come.
type Booking struct {
	Vessel  actor.Key[Vessel] `json:"vessel"`
	Stage   string            `json:"stage"`             // pending, confirmed, cancelled or refunded
	Problem string            `json:"problem,omitempty"` // the last thing that went wrong
}

// Book starts the saga.
type Book struct {
	Vessel actor.Key[Vessel] `json:"vessel"`
}

// The later steps. They need no fields, since the state has all that they use.
type (
	Reserved struct{}
	Paid     struct{}
	Expire   struct{}
	Refunded struct{}
)

func (m Book) Apply(t *actor.Turn[Booking]) error {
	if t.State.Stage != "" {
		return errors.New("already booked")
	}
	t.State = Booking{Vessel: m.Vessel, Stage: "pending"}
	t.SetTimer("expiry", time.Hour, Expire{})
	actor.Ask(t, m.Vessel, Reserve{t.Key()}, time.Minute, Reserved{})
	return nil
}

func (Reserved) Resume(t *actor.Turn[Booking], cents int, err error) error {
	if err != nil {
		cancel(t, err.Error())
	} else if t.State.Stage == "pending" {
		actor.Call(t, Payments, Payment{t.Key(), cents}, Paid{}, actor.Named("pay"))
	}
	return nil
}

func (Paid) Resume(t *actor.Turn[Booking], receipt Receipt, err error) error {
	switch {
	case err != nil:
		cancel(t, err.Error())
	case t.State.Stage == "cancelled": // it expired while the provider was slow
		actor.Call(t, Refunds, receipt, Refunded{}, actor.Named("refund"))
	default:
		t.State.Stage = "confirmed"
		t.CancelTimer("expiry")
	}
	return nil
}

func cancel(t *actor.Turn[Booking], why string) {
	t.State.Stage, t.State.Problem = "cancelled", why
	t.CancelTimer("expiry")
	actor.Send(t, t.State.Vessel, Release{t.Key()})
}

func (Expire) Apply(t *actor.Turn[Booking]) error {
	cancel(t, "expired")
	return nil
}

func (Refunded) Resume(t *actor.Turn[Booking], _ struct{}, err error) error {
	if err != nil {
		t.State.Problem = "refund by hand: " + err.Error()
	} else {
		t.State.Stage = "refunded"
	}
	return nil
}
