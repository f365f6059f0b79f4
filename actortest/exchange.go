package actortest

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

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
		w.noteEnding(a)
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
