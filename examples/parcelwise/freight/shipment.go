// Package freight is Parcelwise's business: shipments that collect events, fees
// and deadlines; the accounts that their fees are charged to, and collected from;
// and the bookings that see a box from the quay to the gate.
//
// Notice what is missing. No handler looks for duplicates, takes a lock, retries
// or saves anything. Carriers and customs brokers do send the same event twice,
// and nodes do die halfway; that is the runtime's concern.
package freight

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/keelhaul/keelhaul/actor"
)

// Shipments is the actor type of [Shipment].
var Shipments = actor.Define("shipment",
	actor.OnQuestion[CarrierEvent]("carrier_event"),
	actor.OnQuestion[CustomsFee]("customs_fee"),
	actor.OnQuestion[Payment]("payment"),
	actor.OnQuestion[SetDeadline]("set_deadline"),
	actor.OnQuestion[CancelDeadline]("cancel_deadline"),
	actor.OnQuestion[SetManifest]("set_manifest"),
	actor.On[Deadline]("deadline", actor.Internal),
	actor.OnQuestion[Statement]("statement", actor.Internal),
)

// Shipment is what is known of one consignment.
type Shipment struct {
	Events         int64  `json:"events"`
	Status         string `json:"status"`
	Fees           int64  `json:"fees"`
	FeesCents      int64  `json:"fees_cents"`
	PaidCents      int64  `json:"paid_cents"`
	DeadlinesFired int64  `json:"deadlines_fired"`
	Manifest       []Line `json:"manifest,omitempty"`
}

// Line is one kind of goods in a shipment.
type Line struct {
	Marks      string `json:"marks"` // on the packages
	Goods      string `json:"goods"`
	Pieces     int64  `json:"pieces"`
	Grams      int64  `json:"grams"`
	ValueCents int64  `json:"value_cents"`
}

// Receipt answers each event with the number that the shipment has now seen.
type Receipt struct {
	Events int64 `json:"events"`
}

func (s *Shipment) countEvent() Receipt {
	s.Events++
	return Receipt{Events: s.Events}
}

// CarrierEvent is a scan or a status report from whoever is moving the shipment.
type CarrierEvent struct {
	Code string `json:"code"`
	Note string `json:"note,omitempty"`
}

// Answer makes the code the shipment's status.
func (m CarrierEvent) Answer(t *actor.Turn[Shipment]) (Receipt, error) {
	t.State.Status = m.Code
	return t.State.countEvent(), nil
}

// CustomsFee is a fee that customs has levied on the shipment.
type CustomsFee struct {
	Account actor.Key[Account] `json:"account"`
	Cents   int64              `json:"cents"`
	Note    string             `json:"note,omitempty"`
}

// MaxFeeCents is far more than any real fee, and far less than an account can hold. A shipment
// answers before the account has its charge, so it must not take a fee that would fill the account.
const MaxFeeCents = 100_000_000_000_00

// Answer records the fee and charges it to the account: both, or neither.
func (m CustomsFee) Answer(t *actor.Turn[Shipment]) (Receipt, error) {
	if !m.Account.Valid() {
		return Receipt{}, errors.New("a fee needs an account, of 1 to 256 bytes")
	}
	if m.Cents > MaxFeeCents {
		return Receipt{}, fmt.Errorf("a fee is at most %d cents, not %d", int64(MaxFeeCents), m.Cents)
	}
	if err := addCents(&t.State.FeesCents, m.Cents); err != nil {
		return Receipt{}, err
	}
	t.State.Fees++
	actor.Send(t, m.Account, Charge{Shipment: t.Key(), Number: t.State.Fees, Cents: m.Cents})
	return t.State.countEvent(), nil
}

// Payment is money received for the shipment.
type Payment struct {
	Cents int64  `json:"cents"`
	Note  string `json:"note,omitempty"`
}

// Answer records the payment.
func (m Payment) Answer(t *actor.Turn[Shipment]) (Receipt, error) {
	if err := addCents(&t.State.PaidCents, m.Cents); err != nil {
		return Receipt{}, err
	}
	return t.State.countEvent(), nil
}

// SetManifest says what the shipment holds.
type SetManifest struct {
	Lines []Line `json:"lines"`
	Note  string `json:"note,omitempty"`
}

// Answer replaces the manifest.
func (m SetManifest) Answer(t *actor.Turn[Shipment]) (Receipt, error) {
	t.State.Manifest = m.Lines
	return t.State.countEvent(), nil
}

// SetDeadline asks for a [Deadline] at a time in Unix milliseconds.
type SetDeadline struct {
	Name  string `json:"name"`
	DueMs int64  `json:"due_ms"`
	Note  string `json:"note,omitempty"`
}

// Answer sets the deadline, or moves the one of that name.
func (m SetDeadline) Answer(t *actor.Turn[Shipment]) (Receipt, error) {
	t.SetTimerAt(m.Name, time.UnixMilli(m.DueMs), Deadline{Name: m.Name, DueMs: m.DueMs})
	return t.State.countEvent(), nil
}

// CancelDeadline withdraws a deadline.
type CancelDeadline struct {
	Name string `json:"name"`
	Note string `json:"note,omitempty"`
}

// Answer cancels the deadline, unless it has passed.
func (m CancelDeadline) Answer(t *actor.Turn[Shipment]) (Receipt, error) {
	t.CancelTimer(m.Name)
	return t.State.countEvent(), nil
}

// Deadline is what a shipment's timer sends it.
type Deadline struct {
	Name  string `json:"name"`
	DueMs int64  `json:"due_ms"`
}

// Apply counts the deadline.
func (Deadline) Apply(t *actor.Turn[Shipment]) error {
	t.State.DeadlinesFired++
	return nil
}

// addCents adds an amount to a total, unless the books would then be wrong.
func addCents(total *int64, cents int64) error {
	switch {
	case cents <= 0:
		return fmt.Errorf("cents must be more than 0, not %d", cents)
	case cents > math.MaxInt64-*total:
		return fmt.Errorf("%d cents more would overflow the total of %d", cents, *total)
	}
	*total += cents
	return nil
}
