package host

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// A call ends without its service's answer in two steps. Its Stop is committed, which keeps further
// attempts from beginning. Then, once none is under way, the Stop becomes its result.

// answeredByOperator stands beside the values of [app.Why] in the metrics.
const answeredByOperator = "answered_by_operator"

// errLater has an ending looked at again.
var errLater = errors.New("the call cannot end yet")

// endingJob is for what has come due in [journal.Endings].
func endingJob(due journal.Firing) *job {
	return &job{timer: due.Name, errand: func(a *activation, j *job) error {
		sh := a.shard
		call, err := a.journal.Timer(due.Name)
		if err != nil {
			return err
		}
		stopped := call.GetCall().GetStop() != nil
		if !journal.IsCall(call) || call.SetAt != uint64(due.SetAt) || stopped && due.DueMs != 0 { // only a row at 0 shows that the Stop is committed
			a.answerWhenSaved(j, api.Ack{}, nil)
			return nil
		}
		_, underWay := sh.calls.underWay.Load(callID{a.actor, due.Name})
		hold := sh.holdOf(sh.session, call.Service)
		switch _, reached := sh.Time(); {
		case stopped && !underWay:
			return a.conclude(j, call)
		case stopped:
			return errLater
		case hold.Held:
			sh.calls.held.pass(sh, call.Service, due)
			a.answerWhenSaved(j, api.Ack{}, nil)
			return nil
		case hold.Undated(call):
			doubts, err := doubtsOf(sh, a.actor, due.Name, call)
			if err != nil || underWay || !slices.Contains(doubts, pb.Doubt_UNDATED_HOLD) {
				return cmp.Or(err, errLater)
			}
			return parkCall(a, j, call, doubts)
		case reached.UnixMilli() < hold.DeadlineMs(call):
			hold.CountTime(call, reached.UnixMilli())
		default:
			journal.StopCall(call, app.NoAnswer{Why: app.PastDeadline}.Result())
		}
		return a.saveCall(j, call)
	}}
}

// conclude makes a stopped call's Stop its result. No attempt may be under way, but one that the call already shows.
func (a *activation) conclude(j *job, call *pb.Timer) error {
	sh := a.shard
	result := app.Result{Ending: app.Ending(call.Call.Stop.Ending), Data: call.Call.Stop.Data}
	how := answeredByOperator
	if result.Ending == app.Unanswered {
		none := app.NoAnswerOf(result.Data)
		none.MayHaveActed, none.LastError = sh.mayHaveActed(call), call.Call.LastError
		result, how = none.Result(), string(none.Why)
	}
	sh.metrics.callsEnded.WithLabelValues(call.Service, how).Inc()
	return a.saveResult(j, call, result)
}

func (sh *shard) mayHaveActed(call *pb.Timer) bool {
	if sh.session.Hold().NeverSent(call) {
		return false
	}
	return sh.session.MayHaveActed(call) || sh.calls.unrecorded.Load()
}

// EndCall stops a call on an operator's word: with the reply or the refusal that the order has, or
// else as skipped. It calls done once, when that is saved.
func (h *Host) EndCall(actor ident.Actor, order api.EndCall, done func(api.Ack, error)) {
	sh := h.shardOf(actor.Slice())
	if sh == nil {
		done(api.Ack{}, ErrNotHost)
		return
	}
	sh.accept(actor, admission.Promised, &job{body: order.Reply, done: done, errand: func(a *activation, j *job) error {
		call, err := a.findCall(j, order.ID)
		if err != nil {
			return err
		} else if call == nil {
			a.answerWhenConfirmed(j, api.Errorf(api.CodeNotFound, "%s has no pending call %.60q; if it had, its history shows how that ended", actor, order.ID))
			return nil
		} else if call.Call.GetStop() != nil {
			a.answerWhenConfirmed(j, api.Errorf(api.CodeConflict, "that call is ending already, as soon as no attempt is under way; the history of %s will show how", actor))
			return nil
		}
		ending, err := sh.endingOf(order, call.Service)
		if err != nil {
			return err
		}
		journal.StopCall(call, ending)
		return a.saveCall(j, call)
	}})
}

// callIDOf tells a call from a later one of the same name, which has the same key.
func callIDOf(timer string, call *pb.Timer) string {
	return app.Again(app.KeyOf(app.ExchangeOf(timer)), ident.Position(call.SetAt))
}

// findCall returns the pending call that has an id, if there is one, and makes it the job's.
func (a *activation) findCall(j *job, id string) (*pb.Timer, error) {
	for _, exchange := range []string{app.KeyOf(id), id} {
		j.timer = app.SequelTimer(exchange)
		if call, err := a.journal.Timer(j.timer); err != nil || journal.IsCall(call) && callIDOf(j.timer, call) == id {
			return call, err
		}
	}
	return nil, nil
}

func (sh *shard) endingOf(order api.EndCall, service string) (ending app.Result, err error) {
	switch s := sh.service(service); {
	case order.Refusal != "":
		return app.Result{Ending: app.Refused, Data: []byte(order.Refusal)}, nil
	case len(order.Reply) == 0:
		return app.NoAnswer{Why: app.Skipped}.Result(), nil
	case s.Service == nil:
		return ending, api.Errorf(api.CodeConflict, "the actor's host does not provide the service %q, and so cannot read a reply of it", service)
	default:
		defer func() {
			if value := recover(); value != nil { // in an unmarshaler of the application's
				err = fmt.Errorf("panic with a %T", value)
			}
			if err != nil {
				err = api.Errorf(api.CodeInvalid, "that is no reply of the service %q: %v", service, err)
			}
		}()
		return s.Reply(order.Reply)
	}
}

// skipParkedCall ends the job's call as [Host.EndCall] does, so that its sequel runs.
func skipParkedCall(a *activation, j *job) error {
	call, err := a.journal.Timer(j.timer)
	if err != nil {
		return err
	}
	journal.StopCall(call, app.NoAnswer{Why: app.Skipped}.Result())
	return a.saveCall(j, call)
}
