package actortest

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/values/clientjson"
	"github.com/keelhaul/keelhaul/internal/values/gate"
)

// Provide says what is behind the services that the actors call, in place of
// whatever was. A call is tried as soon as its turn is over. If that fails, it is
// tried again when [World.Advance] has let the wait go by. A request that cannot be
// read, or a reply that cannot be saved, fails the test.
func (w *World) Provide(providers ...actor.Provider) {
	w.t.Helper()
	services, err := actor.ServicesOf(w.types, providers...)
	w.must(err)
	w.admit(gate.ReleaseOf(nil, services, ""))
	w.providers, w.services = providers, services
}

// Call is a call that has no result yet.
type Call struct {
	From      string // "type/key"
	Service   string
	Name, Key string
	Attempts  int
	LastError string

	pending *pendingCall
}

// pendingCall is the part of an [alarm] that is a call, until it has a result.
type pendingCall struct {
	app.Call
	key          string
	attempts     uint32
	lastError    string
	mayHaveActed bool
	heldSince    time.Time // while calls are held
}

// never is when a call that is held is due.
var never = time.UnixMilli(app.AnsweredMs)

// Calls lists the pending calls, the next to be tried first.
func (w *World) Calls() (calls []Call) {
	for _, a := range w.timers {
		if c := a.call; c != nil {
			calls = append(calls, Call{a.to.String(), c.Service, c.Name, c.key, int(c.attempts), c.lastError, c})
		}
	}
	return calls
}

// Failover changes the actors' hosts. Nobody then knows that a pending call has not reached its service.
func (w *World) Failover() {
	for _, c := range w.Calls() {
		c.pending.mayHaveActed = true
	}
}

// HoldCalls keeps all calls from leaving, and stops their deadlines, until release is called. So does a restore or a recovery,
// after which any call that ends unanswered may have acted, and [actor.Turn.AfterLoss] is true.
func (w *World) HoldCalls() (release func()) {
	w.t.Helper()
	if w.callsHeld {
		w.t.Fatalf("actortest: calls are held already")
	}
	w.callsHeld, w.afterLoss = true, true
	for _, c := range w.Calls() {
		w.schedule(w.takeCall(c.pending), w.now)
	}
	return func() {
		w.t.Helper()
		if !w.callsHeld {
			return
		}
		w.callsHeld = false
		for _, c := range w.Calls() {
			if p := c.pending; !p.Deadline.IsZero() {
				p.Deadline = p.Deadline.Add(w.now.Sub(p.heldSince))
			}
			w.schedule(w.takeCall(c.pending), w.now)
		}
		w.settle()
	}
}

// SkipCall ends a call unanswered, as `keelhaul calls skip` does.
func (w *World) SkipCall(c Call) {
	w.t.Helper()
	w.stop(w.takeCall(c.pending), app.Skipped)
	w.settle()
}

// AnswerCall ends a call as `keelhaul calls answer` does: with an [*actor.Refusal], or else with a reply of the service's type.
func (w *World) AnswerCall(c Call, answer any) {
	w.t.Helper()
	a := w.takeCall(c.pending)
	if refusal, ok := answer.(*actor.Refusal); ok {
		w.end(a, app.Result{Ending: app.Refused, Data: []byte(refusal.Reason)})
	} else {
		reply, err := clientjson.EncodeRequest(answer)
		w.must(err)
		result, err := w.serviceOf(a).Reply(reply)
		w.must(err)
		w.end(a, result)
	}
	w.settle()
}

// takeCall takes a call's alarm out of the timers.
func (w *World) takeCall(c *pendingCall) alarm {
	w.t.Helper()
	i := slices.IndexFunc(w.timers, func(a alarm) bool { return a.call == c })
	if c == nil || i < 0 {
		w.t.Fatalf("actortest: that call is no longer pending")
	}
	a := w.timers[i]
	w.timers = slices.Delete(w.timers, i, i+1)
	return a
}

// usedName is a named call's key, in the actor that has made it.
type usedName struct {
	caller ident.Actor
	key    string
}

// begin makes or cancels the call of an alarm that a turn has set.
func (w *World) begin(a alarm, call *app.Call) {
	a.call = &pendingCall{Call: *call, key: a.exchange}
	if call.Name == "" {
		w.schedule(a, w.now)
		return
	}
	name := usedName{a.to, call.NamedKey(0, a.to)}
	switch use := w.callNames[name]; {
	case call.Cancel:
		if i := slices.IndexFunc(w.timers, func(p alarm) bool { return p.to == a.to && p.call != nil && p.call.key == name.key }); i >= 0 {
			w.stop(w.takeCall(w.timers[i].call), app.Cancelled)
		}
	case use == app.NameTaken:
		w.stop(a, app.NameUsed)
	default:
		w.callNames[name] = app.NameTaken
		a.exchange, a.timer = name.key, app.SequelTimer(name.key)
		a.call.key, a.call.mayHaveActed = name.key, use == app.NameInDoubt || call.Global
		w.schedule(a, w.now)
	}
}

// noteEnding records what has become of a name, if the turn was the sequel of its call.
func (w *World) noteEnding(a alarm) {
	if name := (usedName{a.to, a.exchange}); w.callNames[name] == app.NameTaken {
		w.callNames[name] = app.NameUseAfter(a.result)
	}
}

// schedule sets a call's alarm for its next attempt, or for its deadline if that is sooner.
func (w *World) schedule(a alarm, next time.Time) {
	switch c := a.call; {
	case w.callsHeld:
		next, c.heldSince = never, w.now
	case !c.Deadline.IsZero() && c.Deadline.Before(next):
		next = c.Deadline
	}
	a.due = next
	w.set(a)
}

func (w *World) serviceOf(a alarm) *app.Service {
	w.t.Helper()
	service := w.services[a.call.Service]
	if service == nil {
		w.t.Fatalf("actortest: %v calls the service %q: give the world one with Provide", a.to, a.call.Service)
	}
	return service
}

// attempt tries a call, and sets its alarm again: for the sequel, or another attempt.
func (w *World) attempt(a alarm) {
	w.t.Helper()
	c := a.call
	if !c.Deadline.IsZero() && !w.now.Before(c.Deadline) {
		w.stop(a, app.PastDeadline)
		return
	}
	service := w.serviceOf(a)
	ctx, cancel := context.WithTimeout(context.Background(), service.Timeout)
	defer cancel()
	result, err := service.Try(ctx, c.key, c.Request)
	if err == nil {
		w.end(a, result)
		return
	}
	c.attempts, c.lastError, c.mayHaveActed = c.attempts+1, err.Error(), c.mayHaveActed || !errors.Is(err, app.ErrNotSent)
	if c.Retry.Spent(c.attempts) {
		w.stop(a, app.GaveUp)
	} else {
		w.schedule(a, w.now.Add(max(c.Retry.Wait(c.attempts), app.RetryAfterOf(err))))
	}
	if errors.Is(err, app.ErrMisfit) {
		w.t.Fatalf("actortest: the call of %v to %q failed: %v", a.to, c.Service, err)
	}
}

func (w *World) stop(a alarm, why app.Why) {
	w.end(a, app.NoAnswer{Why: why, MayHaveActed: a.call.mayHaveActed || w.afterLoss && why != app.NameUsed, LastError: a.call.lastError}.Result())
}

// end sets a call's alarm for its sequel.
func (w *World) end(a alarm, result app.Result) {
	a.from, a.result, a.call, a.due = "service/"+a.call.Service, result, nil, w.now
	w.set(a)
}
