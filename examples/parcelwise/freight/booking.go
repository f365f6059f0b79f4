package freight

import (
	"errors"
	"fmt"
	"time"

	"github.com/keelhaul/keelhaul/actor"
)

// Bookings is the actor type of [Booking].
var Bookings = actor.Define("booking",
	actor.On[Book]("book"),
	actor.OnAnswer[CreditChecked]("credit_checked"),
	actor.On[Discharge]("discharge"),
	actor.On[DemurrageDay]("demurrage_day", actor.Internal),
	actor.On[CustomsHold]("customs_hold"),
	actor.On[CustomsClear]("customs_clear"),
	actor.On[Release]("release"),
	actor.OnAnswer[BalanceChecked]("balance_checked"),
)

// Booking is the commercial life of the shipment with the same key:
//
//	book ▶ requested ▶ confirmed ▶ discharge ▶ in port ▶ release ▶ leaving ▶ released
//	           ▼                                               ▼
//	        rejected                                        in port
//
// In port the box may be held by customs, whose fees go to the [Shipment], and
// after the free time it runs up demurrage. It leaves when it is clear and paid for.
// That covers each fee which the shipment took while the box was in port. Once the box is
// leaving, a fee may come too late to stop it, and is only charged to its account.
//
// It is an actor of its own because it changes a few times in its life, while the
// shipment takes a stream of scans, each of which writes all of its state.
type Booking struct {
	Stage          Stage              `json:"stage"`
	Account        actor.Key[Account] `json:"account"`
	FreightCents   int64              `json:"freight_cents"`
	DemurrageCents int64              `json:"demurrage_cents"`
	Hold           string             `json:"hold,omitempty"`    // why customs is holding the box
	Checks         int                `json:"checks,omitempty"`  // of the balance, that are under way
	Problem        string             `json:"problem,omitempty"` // why it was not confirmed, or not released
}

// Stage is how far a booking has come. It is empty before the first [Book].
type Stage string

// The stages.
const (
	Requested Stage = "requested"
	Rejected  Stage = "rejected"
	Confirmed Stage = "confirmed"
	InPort    Stage = "in_port"
	Leaving   Stage = "leaving"
	Released  Stage = "released"
)

func (b *Booking) at(stage Stage) error {
	if b.Stage != stage {
		return fmt.Errorf("the booking is %q, not %q", b.Stage, stage)
	}
	return nil
}

// patience is how long a booking waits for another actor's answer.
const patience = time.Minute

// Book asks for space on a ship.
type Book struct {
	Account      actor.Key[Account] `json:"account"`
	FreightCents int64              `json:"freight_cents"`
	// QuoteMs is how long the quoted price holds; a minute if zero.
	QuoteMs int32  `json:"quote_ms,omitempty"`
	Note    string `json:"note,omitempty"`
}

// Apply asks whether the customer is good for the freight.
func (m Book) Apply(t *actor.Turn[Booking]) error {
	switch {
	case t.State.Stage != "" && t.State.Stage != Rejected:
		return fmt.Errorf("the booking is already %q", t.State.Stage)
	case m.FreightCents <= 0 || m.QuoteMs < 0:
		return errors.New("freight_cents must be more than 0, and quote_ms cannot be negative")
	}
	quote := patience
	if m.QuoteMs > 0 {
		quote = time.Duration(m.QuoteMs) * time.Millisecond
	}
	t.State = Booking{Stage: Requested, Account: m.Account, FreightCents: m.FreightCents}
	actor.Ask(t, m.Account, CreditCheck{Cents: m.FreightCents}, quote, CreditChecked{})
	return nil
}

// CreditChecked is the sequel of a [CreditCheck].
type CreditChecked struct{}

// Resume confirms the booking, unless the account said no or the quote ran out.
func (CreditChecked) Resume(t *actor.Turn[Booking], _ Credit, err error) error {
	t.State.Stage = Confirmed
	if err != nil {
		t.State.Stage, t.State.Problem = Rejected, "credit check: "+err.Error()
	}
	return nil
}
