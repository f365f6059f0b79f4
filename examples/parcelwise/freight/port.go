package freight

import (
	"errors"
	"fmt"
	"time"

	"github.com/keelhaul/keelhaul/actor"
)

// The terminal's tariff.
const (
	day               = 24 * time.Hour
	freeTime          = 5 * day
	demurrageDayCents = 150_00
)

const demurrageTimer = "demurrage"

// Discharge says that the box has come off the ship.
type Discharge struct {
	Note string `json:"note,omitempty"`
}

// Apply starts the free time. Each day that begins after it costs demurrage.
func (Discharge) Apply(t *actor.Turn[Booking]) error {
	if err := t.State.at(Confirmed); err != nil {
		return err
	}
	t.State.Stage = InPort
	deadline := t.Now().Add(freeTime)
	t.RepeatTimer(demurrageTimer, deadline, day, DemurrageDay{Deadline: deadline})
	return nil
}

// DemurrageDay is what a booking's timer sends it daily, from the end of the free time.
type DemurrageDay struct {
	Deadline time.Time `json:"deadline"`
}

// Apply goes by the clock and not by counting, since a timer that could not fire
// for some days fires once for them all.
func (m DemurrageDay) Apply(t *actor.Turn[Booking]) error {
	t.State.DemurrageCents = int64(t.Now().Sub(m.Deadline)/day+1) * demurrageDayCents
	return nil
}

// CustomsHold stops the box from leaving the port. It may come while the box is at sea.
type CustomsHold struct {
	Reason string `json:"reason"`
	Note   string `json:"note,omitempty"`
}

// Apply notes the hold. Demurrage runs on regardless.
func (m CustomsHold) Apply(t *actor.Turn[Booking]) error {
	switch {
	case m.Reason == "" || len(m.Reason) > 256:
		return errors.New("a hold needs a reason, of 1 to 256 bytes")
	case t.State.Stage != Confirmed && t.State.Stage != InPort && t.State.Stage != Leaving:
		return fmt.Errorf("there is no box to hold: the booking is %q", t.State.Stage)
	}
	t.State.Hold = m.Reason
	return nil
}

// CustomsClear lifts a hold.
type CustomsClear struct {
	Note string `json:"note,omitempty"`
}

// Apply lifts it, if there is one.
func (CustomsClear) Apply(t *actor.Turn[Booking]) error {
	t.State.Hold = ""
	return nil
}

// Release asks for the box to be let out of the gate.
type Release struct {
	Note string `json:"note,omitempty"`
}

// Apply asks the shipment what has been paid. No turn spans two actors, so a fee can reach the shipment
// between its answer and the sequel. The box therefore stops being in port now, before the question leaves:
// whoever has a fee acknowledged, and then finds the box in port, knows that it will not leave unpaid.
func (Release) Apply(t *actor.Turn[Booking]) error {
	if err := t.State.mayLeave(); err != nil {
		return err
	}
	t.State.Stage = Leaving
	t.State.Checks++
	actor.Ask(t, actor.Key[Shipment](t.Key()), Statement{}, patience, BalanceChecked{})
	return nil
}

func (b *Booking) mayLeave() error {
	if b.Hold != "" {
		return fmt.Errorf("customs is holding the box: %s", b.Hold)
	} else if b.Stage == Leaving {
		return nil
	}
	return b.at(InPort)
}

// Statement asks a shipment for its [Balance].
type Statement struct{}

// Balance is what has been paid for a shipment, less its fees.
type Balance struct {
	Cents int64 `json:"cents"`
}

// Answer changes nothing, and counts as no event.
func (Statement) Answer(t *actor.Turn[Shipment]) (Balance, error) {
	return Balance{Cents: t.State.PaidCents - t.State.FeesCents}, nil
}

// BalanceChecked is the sequel of a [Statement].
type BalanceChecked struct{}

// Resume releases the box if the balance covers freight and demurrage. It looks at
// the booking again, because other turns came between the question and now: a new
// hold, another day, a second release.
func (BalanceChecked) Resume(t *actor.Turn[Booking], balance Balance, err error) error {
	b := &t.State
	if b.Checks = max(b.Checks-1, 0); b.Stage == Leaving && b.Checks == 0 {
		b.Stage = InPort // unless it is released below
	}
	switch err = errors.Join(err, b.mayLeave()); {
	case b.Stage == Released:
	case err != nil:
		b.Problem = err.Error()
	case balance.Cents < b.FreightCents+b.DemurrageCents:
		b.Problem = fmt.Sprintf("%d cents are unpaid", b.FreightCents+b.DemurrageCents-balance.Cents)
	default:
		b.Stage, b.Problem = Released, ""
		t.CancelTimer(demurrageTimer)
	}
	return nil
}
