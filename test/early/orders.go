// Package early has an actor type that takes a payment provider's events, which may come before their orders, and a load on it for the simulator.
package early

import (
	"fmt"
	"time"

	"github.com/keelhaul/keelhaul/actor"
)

// Orders is the actor type of [Order].
var Orders = actor.Define("order",
	actor.On[Open]("open"),
	actor.On[Event]("event", actor.IgnoreUnknown, actor.IDFrom("/id"), actor.KeyFrom("/data/order")),
	actor.On[Forward]("forward"),
)

// Order has the ids of the events that it has applied.
type Order struct {
	Open   bool     `json:"open"`
	Events []string `json:"events"`
	Cents  int64    `json:"cents"`
}

// Open lets an order take events.
type Open struct{}

// Apply implements [actor.Message].
func (Open) Apply(t *actor.Turn[Order]) error {
	t.State.Open = true
	return nil
}

// Event is a small part of what the provider sends.
type Event struct {
	ID   string  `json:"id"`
	Data Payment `json:"data"`
}

// Payment is what an [Event] tells of.
type Payment struct {
	Order actor.Key[Order] `json:"order"`
	Cents int64            `json:"cents"`
	Memo  string           `json:"memo,omitempty"`
}

// Apply implements [actor.Message].
func (m Event) Apply(t *actor.Turn[Order]) error {
	t.State.Events, t.State.Cents = append(t.State.Events, m.ID), t.State.Cents+m.Data.Cents // first, so that it shows if it is kept
	if !t.State.Open {
		return fmt.Errorf("event %s: %w", m.ID, actor.NotYet("order %s is not open", t.Key()))
	}
	return nil
}

// Forward passes an event on: by a timer if it is for this order, and otherwise as mail.
type Forward struct {
	Event Event `json:"event"`
}

// Apply implements [actor.Message].
func (m Forward) Apply(t *actor.Turn[Order]) error {
	if to := m.Event.Data.Order; to == t.Key() {
		t.SetTimerAt(m.Event.ID, time.UnixMilli(1), m.Event) // due at once, even if all clocks are ahead for now
	} else {
		actor.Send(t, to, m.Event)
	}
	return nil
}
