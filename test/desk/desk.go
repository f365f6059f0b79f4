// Package desk is an actor type whose mail and timers fail on request, so that a
// load can have messages parked. No handler of Parcelwise can be made to fail.
package desk

import (
	"time"

	"github.com/keelhaul/keelhaul/actor"
)

// Desks is the actor type of [Desk].
var Desks = actor.Define("desk",
	actor.OnQuestion[Forward]("forward"),
	actor.On[Letter]("letter"),
)

// Desk counts its turns, as a shipment does.
type Desk struct {
	Events int `json:"events"`
}

// Letter fails until a date.
type Letter struct {
	Name    string `json:"name"`
	UntilMs int64  `json:"until_ms,omitempty"`
}

// Apply implements [actor.Message].
func (m Letter) Apply(t *actor.Turn[Desk]) error {
	if t.Now().UnixMilli() < m.UntilMs {
		panic("the letter jams")
	}
	t.State.Events++
	return nil
}

// Forward mails a letter to another desk, or if it names none, sets a timer for it.
type Forward struct {
	Letter
	To actor.Key[Desk] `json:"to,omitempty"`
}

// Answer implements [actor.Question].
func (m Forward) Answer(t *actor.Turn[Desk]) (Desk, error) {
	if m.To == "" {
		t.SetTimerAt(m.Name, time.UnixMilli(1), m.Letter) // due by any clock
	} else {
		actor.Send(t, m.To, m.Letter)
	}
	t.State.Events++
	return t.State, nil
}
