package actortest

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// Provide says what is behind the services that the actors call, in place of
// whatever was. A call is tried as soon as its turn is over. If that fails, it is
// tried again when [World.Advance] has let the wait go by. A request that cannot be
// read, or a reply that cannot be saved, fails the test.
func (w *World) Provide(providers ...actor.Provider) {
	w.t.Helper()
	services, err := actor.Services(providers...)
	w.must(err)
	w.services = services
}

// Delay holds back what actors send to one actor, until deliver is called. Use it
// to have an [actor.Ask] time out.
func Delay[S any](w *World, key actor.Key[S]) (deliver func()) {
	w.t.Helper()
	a := address(w, key)
	w.delayed[a] = true
	return func() {
		w.t.Helper()
		delete(w.delayed, a)
		w.settle()
	}
}

// attempt tries a call, and sets its alarm again: for the sequel, or another attempt.
func (w *World) attempt(a alarm) {
	w.t.Helper()
	service := w.services[a.call.Service]
	if service == nil {
		w.t.Fatalf("actortest: %v calls the service %q: give the world one with Provide", a.to, a.call.Service)
	}
	ctx, cancel := context.WithTimeout(context.Background(), service.Timeout)
	defer cancel()
	result, err := service.Try(ctx, a.exchange, a.call.Request)
	if err != nil {
		a.attempts++
		a.due = w.now.Add(app.Backoff(a.attempts))
	} else {
		a.from, a.result, a.call = "service/"+a.call.Service, result, nil
	}
	w.set(a)
	if errors.Is(err, app.ErrMisfit) {
		w.t.Fatalf("actortest: the call of %v to %q failed: %v", a.to, a.call.Service, err)
	}
}

// claim makes an answer into the message of its sequel. It reports false if that
// has already had its turn, with a time-out.
func (w *World) claim(answer *delivery) bool {
	timeout, ok := w.timeoutOf(answer.exchange)
	if ok {
		answer.message, answer.body = timeout.message, timeout.body
	}
	return ok
}

// timeoutOf finds an exchange's timer, whether it is waiting or parked.
func (w *World) timeoutOf(exchange string) (alarm, bool) {
	waiting := slices.Clone(w.timers)
	for _, p := range w.parked {
		waiting = append(waiting, p.alarm)
	}
	for _, a := range waiting {
		if a.timer == app.SequelTimer(exchange) {
			return a, true
		}
	}
	return alarm{}, false
}

// callOffTimeout keeps the time-out of an answer that is parked, or behind parked mail, from taking its place, as a host does.
func (w *World) callOffTimeout(exchange string) {
	if timeout, ok := w.timeoutOf(exchange); ok {
		w.cancel(timeout.to, timeout.timer)
		timeout.due = time.UnixMilli(app.AnsweredMs)
		w.set(timeout)
	}
}

// conclude does what follows a turn even if it was refused: it deletes a sequel's
// timer, answers a question, or sets a repeating timer again.
func (w *World) conclude(a alarm, out *app.Output, refusal error) {
	switch {
	case a.result.Ending != 0:
		w.cancel(a.to, app.SequelTimer(a.exchange))
	case a.exchange != "":
		asker, _ := ident.ParseActor(a.from)
		answer := app.Send{To: asker, Exchange: a.exchange, Ending: app.Replied, Body: out.Reply}
		if refusal != nil {
			answer.Ending, answer.Body = app.Refused, []byte(refusal.Error())
		}
		out.Sends = append(out.Sends, answer)
	case a.timer != "":
		out.Repeat(a.set, w.now.UnixMilli())
	}
}
