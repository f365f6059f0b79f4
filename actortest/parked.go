package actortest

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/app"
)

// ErrSkipped is the Refusal of a [Turn] whose message was skipped.
var ErrSkipped = errors.New("skipped by an operator")

// ErrNotYet is matched by the error of a message whose handler has returned [actor.NotYet]. Mail or a timer
// is then among the [World.Parked], and is tried again whenever its actor has had a turn or the clock has moved.
var ErrNotYet = errors.New("not yet")

// takeEarly finds such a message that is worth another try.
func (w *World) takeEarly(next *alarm) bool {
	for _, p := range w.parked {
		if errors.Is(p.Failure, ErrNotYet) && (p.after < len(w.actors[p.alarm.to].history) || p.at.Before(w.now)) {
			w.unpark(p)
			*next = p.alarm
			return true
		}
	}
	return false
}

// AllowParking has an actor's message or a timer that fails be parked, as on a
// node, where it would otherwise fail the test. [World.Deploy] tries it again.
func (w *World) AllowParking() { w.mayPark = true }

// Parked is a message that failed. Until it has had its turn, its sender's later
// messages to the same actor wait.
type Parked struct {
	To      string // "type/key"
	Message string
	Failure error

	alarm alarm
	after int // how many turns its actor had had
	at    time.Time
}

// Parked lists the parked messages, oldest first.
func (w *World) Parked() []*Parked { return slices.Clone(w.parked) }

// Retry tries a parked message again. If it fails, it is parked anew.
func (w *World) Retry(p *Parked) {
	w.t.Helper()
	w.unpark(p)
	w.deliver(p.alarm)
	w.settle()
}

// Skip consumes a parked message without running it.
func (w *World) Skip(p *Parked) {
	w.t.Helper()
	w.unpark(p)
	if a := p.alarm; !a.answers() || w.claim(&a.delivery) {
		w.commit(a, app.Output{}, ErrSkipped)
	}
	w.settle()
}

func (w *World) unpark(p *Parked) {
	w.t.Helper()
	i := slices.Index(w.parked, p)
	if i < 0 {
		w.t.Fatalf("actortest: %q to %s is no longer parked", p.Message, p.To)
	}
	w.parked = slices.Delete(w.parked, i, i+1)
}

// holds reports whether mail has to wait.
func (w *World) holds(d delivery) bool {
	return w.delayed[d.to] || w.behindParked(d)
}

// answerIsHeld reports whether a timer is the time-out of an answer that waits behind parked mail.
func (w *World) answerIsHeld(timeout alarm) bool {
	return timeout.exchange != "" && slices.ContainsFunc(w.mail, func(d delivery) bool {
		return d.answers() && d.exchange == timeout.exchange && !w.delayed[d.to] && w.behindParked(d)
	})
}

func (w *World) behindParked(d delivery) bool {
	return slices.ContainsFunc(w.parked, func(p *Parked) bool {
		return p.alarm.timer == "" && p.alarm.to == d.to && p.alarm.from == d.from
	})
}

// guard turns a panic into a failure if failures are parked. Otherwise the panic
// goes on, since its stack is the best report. It must be deferred.
func (w *World) guard(err *error) {
	if !w.mayPark {
		return
	}
	if value := recover(); value != nil {
		*err = fmt.Errorf("panic: %v", value)
	}
}
