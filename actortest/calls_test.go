package actortest_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/actortest"
)

const deposits actor.Service[int, int] = "deposits"

type reservation struct {
	Endings []string
	Days    int
	FirstOf time.Time
}

type takeDeposit struct {
	Deadline time.Duration
	Attempts int
}

func (m takeDeposit) Apply(t *actor.Turn[reservation]) error {
	options := []actor.CallOption{actor.Named("deposit"), actor.Retry{Attempts: m.Attempts}}
	if m.Deadline > 0 {
		options = append(options, actor.Deadline(m.Deadline))
	}
	actor.Call(t, deposits, 900, depositTaken{}, options...)
	return nil
}

type callOff struct{}

func (callOff) Apply(t *actor.Turn[reservation]) error {
	actor.CancelCall(t, deposits, actor.Named("deposit"))
	t.End()
	return nil
}

type depositTaken struct{}

func (depositTaken) Resume(t *actor.Turn[reservation], cents int, err error) error {
	ending := fmt.Sprint(cents, " ", err)
	if none, ok := errors.AsType[*actor.Unanswered](err); ok {
		ending = unanswered(none.Cause, none.MayHaveActed)
	}
	t.State.Endings = append(t.State.Endings, ending)
	return nil
}

func unanswered(cause error, mayHaveActed bool) string { return fmt.Sprint(cause, " ", mayHaveActed) }

type chargeDaily struct{ Since time.Duration }

func (m chargeDaily) Apply(t *actor.Turn[reservation]) error {
	if t.Beats() != 0 || !t.Due().IsZero() {
		return errors.New("a client's message has a beat")
	}
	t.RepeatTimer("day", t.Now().Add(-m.Since), 24*time.Hour, dayPassed{})
	return nil
}

type dayPassed struct{}

func (dayPassed) Apply(t *actor.Turn[reservation]) error {
	t.State.Days, t.State.FirstOf = t.State.Days+t.Beats(), t.Due()
	return nil
}

var reservations = actor.Define("reservation", actor.On[takeDeposit]("take"), actor.On[callOff]("call_off"),
	actor.OnAnswer[depositTaken]("taken"), actor.On[chargeDaily]("daily"), actor.On[dayPassed]("day"))

const booked actor.Key[reservation] = "a"

func TestCallsEndAsOnANode(t *testing.T) {
	down, refused := errors.New("503"), fmt.Errorf("no connection: %w", actor.ErrNotSent)
	advance := func(w *actortest.World) { w.Advance(time.Minute) }
	send := func(m actor.Message[reservation]) func(*actortest.World) {
		return func(w *actortest.World) { _ = actortest.Send(w, booked, m) }
	}
	for name, c := range map[string]struct {
		call    takeDeposit
		failure error
		then    func(*actortest.World)
		want    []string
	}{
		"deadline":             {takeDeposit{Deadline: time.Minute}, down, advance, []string{unanswered(actor.ErrTimeout, true)}},
		"deadline, never sent": {takeDeposit{Deadline: time.Minute}, refused, advance, []string{unanswered(actor.ErrTimeout, false)}},
		"outage":               {takeDeposit{Deadline: time.Minute}, refused, func(w *actortest.World) { w.Outage(time.Hour) }, []string{unanswered(actor.ErrTimeout, true)}},
		"attempts":             {takeDeposit{Attempts: 3}, down, advance, []string{unanswered(actor.ErrGaveUp, true)}},
		"cancelled":            {takeDeposit{}, refused, send(callOff{}), []string{unanswered(actor.ErrCancelled, false)}},
		"name pending":         {takeDeposit{}, down, send(takeDeposit{}), []string{unanswered(actor.ErrNameUsed, false)}},
		"name answered":        {takeDeposit{}, nil, send(takeDeposit{}), []string{"900 <nil>", unanswered(actor.ErrNameUsed, false)}},
		"name free":            {takeDeposit{Attempts: 1}, down, send(takeDeposit{Attempts: 1}), slices.Repeat([]string{unanswered(actor.ErrGaveUp, true)}, 2)},
		"skipped":              {takeDeposit{}, down, func(w *actortest.World) { w.SkipCall(w.Calls()[0]) }, []string{unanswered(actor.ErrSkipped, true)}},
		"answered":             {takeDeposit{}, down, func(w *actortest.World) { w.AnswerCall(w.Calls()[0], 5) }, []string{"5 <nil>"}},
		"refused":              {takeDeposit{}, down, func(w *actortest.World) { w.AnswerCall(w.Calls()[0], &actor.Refusal{Reason: "no"}) }, []string{"0 no"}},
	} {
		t.Run(name, func(t *testing.T) {
			w, keys := actortest.New(t, reservations), map[string]bool{}
			w.Provide(deposits.Provide(func(_ context.Context, key string, cents int) (int, error) {
				keys[key] = true
				return cents, c.failure
			}, actor.Limits{}))
			send(c.call)(w)
			c.then(w)
			if got := actortest.Read(w, booked).Endings; !slices.Equal(got, c.want) || len(keys) != 1 {
				t.Errorf("got %q under %d keys, want %q under one", got, len(keys), c.want)
			}
		})
	}
}

func TestHeldCallKeepsItsTime(t *testing.T) {
	w := actortest.New(t, reservations)
	w.Provide(deposits.Provide(func(context.Context, string, int) (int, error) { return 0, actor.ErrNotSent }, actor.Limits{}))
	release := w.HoldCalls()
	_ = actortest.Send(w, booked, takeDeposit{Deadline: time.Minute})
	w.Advance(time.Hour)
	if calls := w.Calls(); len(calls) != 1 || calls[0].Attempts != 0 || calls[0].Name != "deposit" {
		t.Fatalf("under the hold the calls are %+v", calls)
	}
	release()
	w.Advance(59 * time.Second)
	if calls := w.Calls(); len(calls) != 1 || calls[0].LastError == "" {
		t.Fatalf("before the deadline the calls are %+v", calls)
	}
	w.Advance(time.Second)
	if got := actortest.Read(w, booked).Endings; !slices.Equal(got, []string{unanswered(actor.ErrTimeout, true)}) {
		t.Errorf("got %q", got)
	}
}

func TestBeatsCountEveryDueTimeOnce(t *testing.T) {
	w := actortest.New(t, reservations)
	first := w.Now().Add(-50 * time.Hour)
	want := func(days, firstOf int) {
		t.Helper()
		if got := actortest.Read(w, booked); got.Days != days || !got.FirstOf.Equal(first.AddDate(0, 0, firstOf)) {
			t.Fatalf("%d days were counted, the last from %v", got.Days, got.FirstOf)
		}
	}
	if err := actortest.Send(w, booked, chargeDaily{Since: 50 * time.Hour}); err != nil {
		t.Fatal(err)
	}
	want(3, 0)
	w.Advance(24 * time.Hour)
	want(4, 3)
	w.Outage(46 * time.Hour) // which ends on a due time
	want(6, 4)
	w.Advance(24 * time.Hour)
	want(7, 6)
}
