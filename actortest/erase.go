package actortest

import (
	"slices"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// Erase erases an actor as a client does, in a turn of its own. See [actor.Turn.Erase].
func Erase[S any](w *World, key actor.Key[S]) {
	w.t.Helper()
	w.commit(alarm{delivery: delivery{to: address(w, key), message: api.EraseMessage}}, app.Output{Ends: true, Erases: true}, nil)
	w.settle()
}

// erase does what an actor's last turn adds to its end.
func (w *World) erase(owner ident.Actor) {
	history := w.actors[owner].history
	for i := range history {
		turn := &history[i]
		if turn.Body, turn.Erased = "", true; turn.Refusal != nil && turn.Refusal != ErrSkipped {
			turn.Refusal = new(app.Refusal)
		}
	}
	w.parked = slices.DeleteFunc(w.parked, func(p *Parked) bool {
		if p.alarm.to == owner && p.alarm.ofCall() {
			w.set(p.alarm)
		}
		return p.alarm.to == owner
	})
	w.cancelIf(func(a alarm) bool { return a.to == owner && !a.ofCall() })
	for i, a := range w.timers {
		if a.to == owner {
			w.timers[i].message, w.timers[i].body = api.EraseMessage, nil
		}
	}
}

// ofCall reports whether the alarm is a call, or the sequel of one.
func (a alarm) ofCall() bool { return a.call != nil || a.timer != "" && a.from != "" }
