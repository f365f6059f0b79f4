package actor

import (
	"errors"
	"reflect"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/app"
)

// Sequel is what an actor whose state is S does once it has the reply, R, to an
// [Ask] or a [Call]. It is plain data, saved with the turn that began to wait, so
// its fields are the place for whatever the next turn needs to remember.
type Sequel[S, R any] interface {
	// Resume takes the turn. It is given a reply, or else a [*Refusal], an Ask's
	// [ErrTimeout] or a Call's [*Unanswered]. Returning an error discards the turn's changes, and the
	// sequel does not run again.
	Resume(t *Turn[S], reply R, err error) error
}

// Refusal is the final "no" of an actor that was asked, or a service that was called.
type Refusal struct{ Reason string }

func (r *Refusal) Error() string { return r.Reason }

// ErrTimeout is given to a sequel whose answer did not come in time. It does not
// take the question back: that is still applied, if it has not been already.
var ErrTimeout = errors.New("no answer came in time")

// OnAnswer registers the sequel M under a name. Clients cannot send it. The
// conversions may be to M or to its reply.
func OnAnswer[M Sequel[S, R], S, R any](name string, earlier ...Conversion) Part[S] {
	o := options{flags: Internal, conversions: earlier}
	return handle(name, o, signature{takes: reflect.TypeFor[R]()}, func(m M, t *Turn[S], result *place) (any, error) {
		var reply R
		switch {
		// An earlier runtime let a handler with no reply take a question. No reply will come, and a refusal
		// would say that nothing was applied. A time-out is the outcome that leaves that open.
		case t.result.Ending == app.TimedOut, t.result.Ending == app.Replied && len(t.result.Data) == 0:
			return nil, m.Resume(t, reply, ErrTimeout)
		case t.result.Ending == app.Unanswered:
			return nil, m.Resume(t, reply, unanswered(t.result.Data))
		case t.result.Ending == app.Refused:
			return nil, m.Resume(t, reply, &Refusal{string(t.result.Data)})
		}
		if err := result.decode(t.result.Data, &reply); err != nil {
			t.failure = err
			return nil, nil
		}
		return nil, m.Resume(t, reply, nil)
	})
}

// Ask sends a question as [Send] does a message, and does not wait. The actor
// goes on taking other turns, and exactly one of them will be the sequel's: with
// the answer, or with [ErrTimeout]. An answer that comes after that is dropped.
func Ask[S, T, R any](t *Turn[S], to Key[T], q Question[T, R], timeout time.Duration, then Sequel[S, R]) {
	exchange := app.NewExchange(t.rand)
	send(&t.effects, to, q, exchange)
	t.await(exchange, t.now.Add(timeout), nil, then)
}

// await has a sequel wait for the end of its exchange.
func (e *effects) await(exchange string, due time.Time, call *app.Call, sequel any) {
	if message, body, ok := e.encode(e.own, sequel, true); ok {
		e.timers = append(e.timers, app.Timer{Name: app.SequelTimer(exchange), Message: message, Body: body, Call: call}.At(due))
	}
}
