package host

import (
	"cmp"
	"errors"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/journal"
)

// screen decides whether a job is owed a turn. If it is not, and there is no
// error, then its answer has been arranged. This is where exactly-once is kept:
// each source leaves a row with its turn, and here that row is looked for.
func (a *activation) screen(w *worker, j *job, now clockReading) (owed bool, err error) {
	if j.kind == sendJob && now.local.After(j.batch.Deadline) {
		a.mu.Lock()
		a.overdue = a.overdue.with(j)
		a.mu.Unlock()
		return false, errTooLate // its client has gone, or is about to retry
	}
	if err := a.load(); err != nil {
		return false, err
	} else if err := a.reserve(j, len(j.body)); err != nil {
		return false, err
	}
	a.lookAhead()
	switch j.kind {
	case sendJob:
		return a.screenClient(w, j)
	case inquiryJob:
		return false, a.screenInquiry(j, now.wall)
	case mailJob:
		if owed, err = a.screenMail(j); j.result != nil && api.HasCode(err, api.CodePredecessorMissing) {
			// The answer has come in time. An inquiry would say so too, but from behind the time-out in the mailbox.
			return false, a.putOffTimeout(j, now.wall, err)
		}
	case orderJob:
		owed, err = a.screenOrder(j)
	case errandJob:
		return false, j.errand(a, j)
	case attemptJob:
		owed, err = a.screenAttempt(j)
	case timerJob:
		owed, err = a.screenTimer(j, now.wall)
	}
	if owed { // The message of a timer, a sequel or an order has only now been read, and may yet wait for its run.
		err = a.reserve(j, len(j.body)+len(j.result.GetData()))
	}
	return owed && err == nil, err
}

func (a *activation) screenClient(w *worker, j *job) (owed bool, err error) {
	if j.send.History != 0 {
		// A table that is older than the session may not know of the recovery that the session comes from.
		if epoch, history := a.shard.Recovered(a.actor.Slice()); history != j.send.History || epoch < a.shard.session.Epoch() {
			return false, errOtherHistory
		}
	}
	if receipt, err := a.journal.Receipt(j.id); err != nil {
		return false, err
	} else if receipt != nil {
		a.passRepeat(j)
		return false, redelivery{w, a, j, receipt, a.typ.Handlers[j.message]}.answer()
	}
	if j.send.OldDoubt > 0 && a.shard.session.MayHaveForgotten(a.actor.Type, j.message, j.send.OldDoubt) {
		a.answerWhenConfirmed(j, api.ErrOutlivedID)
		return false, nil
	}
	if barred, err := a.journal.Barred(j.id, j.send.Attempt); barred || err != nil {
		return false, cmp.Or(err, errBarred)
	}
	if p := j.send.Producer; p.Epoch != 0 {
		if latest, err := a.journal.ProducerEpoch(p.Stream); err != nil {
			return false, err
		} else if p.Epoch < latest {
			a.answerWhenConfirmed(j, api.ErrProducerFenced)
			return false, nil
		}
	}
	missing, linked, err := a.firstMissing(j)
	if missing == "" && err == nil && j.send.IfState && a.journal.State().Version == 0 {
		a.tellFailure(j, errNoState)
		return false, nil
	} else if missing == "" && err == nil && j.send.Retries != "" {
		return screenRetry(a, j)
	} else if missing == "" || err != nil {
		return err == nil, err
	} else if a.turnBack(j, missing) {
		return false, nil
	}
	return false, a.postpone(&wait{job: j, id: missing, linked: linked})
}

// errOtherHistory is not final, since it may be this node's table that is behind.
var errOtherHistory error = api.Errorf(api.CodeUnavailable, "the actor's host is not in the history that %s names, as after a forced recovery; see /v1/cluster", api.HeaderHistory)

var errNoState = api.Errorf(api.CodeNotFound, "the actor has no state, so the message is not applied, as %s asks", api.HeaderIfState)

// errBarred promises nothing, since a later request may have been applied, and so it needs no confirming.
var errBarred error = api.Errorf(api.CodeUnavailable, "this copy is older than its sender's last, which failed; retry with the same id")

// tellFailure answers a client whose handler has failed. A failure may come of an old
// state, or quote an unsaved one, so it takes a majority's word or a commit. The caller must be the worker.
func (a *activation) tellFailure(j *job, failure *api.Error) {
	if !j.send.Attempt.Settle || failure.Code != api.CodeHandlerFailed && failure != errNoState {
		a.answerWhenConfirmed(j, failure)
		return
	} else if a.shard.room() >= ident.RoomSpent { // to settle it takes a row
		a.shard.answer(j, api.Ack{}, errNoRoom)
		return
	}
	a.settleFailure(j, failure)
}

// settleFailure bars the sender's copies of a message that has no receipt, and says so once that is saved.
func (a *activation) settleFailure(j *job, failure *api.Error) {
	settled := *failure
	settled.Settled = true
	if a.aside(j, journal.Bar(j.id, j.send.Attempt), func() { a.shard.answer(j, api.Ack{}, &settled) }) != nil {
		a.shard.answer(j, api.Ack{}, ErrNotHost)
	}
}

var errNotDue = errors.New("the clock stepped back")

func (a *activation) screenTimer(j *job, now time.Time) (owed bool, err error) {
	timer, err := a.journal.TimerOrder().Read(j.timer)
	switch {
	case err != nil:
		return false, err
	case timer == nil || timer.SetAt != uint64(j.setAt) || timer.Parked: // fired, cancelled, replaced or parked
		a.answerWhenSaved(j, api.Ack{}, nil)
		return false, nil
	case timer.DueMs > now.UnixMilli():
		return false, errNotDue
	}
	if err := a.checkPaid(j, timer.Message); err != nil {
		a.shard.answer(j, api.Ack{}, err)
		return false, nil
	}
	if next, err := a.keepOrder(j, timer.DueMs); !next {
		return false, err
	}
	j.resume(timer)
	return true, nil
}
