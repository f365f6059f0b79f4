package host

import (
	"context"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/journal"
)

// A parked call is tried away from its actor's worker, as any call is, since the service may take minutes.
// The order leaves the mailbox, and comes back with what the attempt found. So an operator still hears the outcome.
//
// Other orders for that call wait meanwhile. An operator who has skipped it may go on to
// settle the matter by hand, and no attempt must reach the service after that.

// parkedCall names one within its shard.
type parkedCall struct {
	actor ident.Actor
	id    string
}

// callRetry is an attempt at a parked call, from its wait for a slot until its order is answered.
type callRetry struct {
	over        chan struct{}
	stopWaiting context.CancelFunc // has no effect once it has a slot
}

var errCalledOff = api.Errorf(api.CodeUnavailable, "the call was not tried, since it was about to be skipped or cancelled; see whether it is still parked")

var errCallsHeld = api.Errorf(api.CodeConflict, "the call was not tried, since its service's calls are held; see `keelhaul calls`")

// retryCall begins an attempt at the parked call that an order names. The caller must be the actor's worker.
func (sh *shard) retryCall(j *job) {
	waiting, stopWaiting := context.WithCancel(sh.session.Context())
	which, retry := parkedCall{j.to.actor, j.order.id}, callRetry{make(chan struct{}), stopWaiting}
	sh.parking.attempts.Store(which, retry)
	done, end := j.done, func(bool) {}
	j.done = func(ack api.Ack, err error) {
		end(false) // a parked call is in doubt already
		sh.parking.attempts.Delete(which)
		stopWaiting()
		close(retry.over)
		done(ack, err)
	}
	crashed := !j.parked.Doubtful || j.parked.Crash != ""
	sh.resubmitAfter(j, func() (*attempt, error) { return sh.tryParked(waiting, j, crashed, &end) })
}

// awaitRetry reports whether the order's call is being retried, and if so puts the order off until that is over.
// A skip calls off a retry that has no slot yet, since behind a silent service that may take minutes.
func (sh *shard) awaitRetry(j *job) bool {
	found, underWay := sh.parking.attempts.Load(parkedCall{j.to.actor, j.order.id})
	if !underWay {
		return false
	}
	retry := found.(callRetry)
	if j.order.skip {
		retry.stopWaiting()
	}
	sh.resubmitAfter(j, func() (*attempt, error) {
		<-retry.over
		return nil, nil
	})
	return true
}

// resubmitAfter frees the worker, and puts an order in the mailbox again once wait has returned, unless that fails.
// The job keeps its admission until then, which bounds how many wait.
func (sh *shard) resubmitAfter(j *job, wait func() (*attempt, error)) {
	j.work.Release()
	j.parked, j.body = nil, nil
	sh.Memory.Force(goroutineCost)
	// Nobody waits for this goroutine, since a provider may be slow to heed the session's end.
	go func() {
		found, err := wait()
		sh.Memory.Release(goroutineCost)
		if sh.session.Context().Err() != nil {
			err = ErrNotHost
		} else if err == nil {
			again := &job{kind: orderJob, order: j.order, attempt: found, done: j.done}
			j.done = func(api.Ack, error) { sh.accept(j.to.actor, admission.Promised, again) }
		}
		sh.answer(j, api.Ack{}, err)
	}()
}

// tryParked makes the attempt once the service has a slot free. Parked calls wait for
// slots one at a time, so that the service's other calls do not queue behind them all.
// It sets end, as [calls.begin] returns it.
func (sh *shard) tryParked(waiting context.Context, j *job, crashed bool, end *func(bool)) (*attempt, error) {
	s := sh.service(j.service)
	if !acquire(waiting, s.nextParked) {
		return nil, errCalledOff
	}
	acquired := sh.takeSlot(waiting, j.service, s)
	if <-s.nextParked; !acquired {
		return nil, errCalledOff
	}
	defer func() { <-s.slots }()
	call, _ := sh.session.Timer(j.to.actor, j.timer) // only for its size; an error ends the session
	memory, claimed := s.memory.claim(waiting, attemptBytes(call), func() { call = nil })
	if !claimed {
		return nil, errCalledOff
	}
	defer memory.Release()
	begun := sh.calls.begin(callID{j.to.actor, j.timer}, journal.Never)
	if begun == nil {
		return nil, errCalledOff
	}
	*end = begun
	call, _ = sh.session.Timer(j.to.actor, j.timer)
	if sh.holdOf(sh.session, j.service).Held {
		return nil, errCallsHeld
	} else if !journal.IsCall(call) || call.SetAt != j.number {
		return nil, errCalledOff
	} else if found := sh.try(s, j.to.actor, j.timer, call, crashed); found != nil {
		return found, nil
	}
	return nil, errCalledOff
}

// acquire takes a place in a semaphore, unless ctx ends first.
func acquire(ctx context.Context, semaphore chan<- struct{}) bool {
	select {
	case semaphore <- struct{}{}:
		return true
	case <-ctx.Done():
		return false
	}
}

// noteRetry journals what an attempt at a parked call found. The call stays parked until it has a result.
func (a *activation) noteRetry(j *job) error {
	if j.attempt.err != nil {
		return j.providerFailed(j.attempt.err)
	}
	call, err := a.journal.Timer(j.timer)
	if err != nil {
		return err
	} else if call.Call.GetDoubtful() { // nobody but an operator retries such a call
		call.Call.Doubtful = false
	}
	return a.reschedule(j, call, j.attempt)
}
