package host

import (
	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/api"
	"github.com/keelhaul/keelhaul/internal/ident"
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

// retryCall begins an attempt at the parked call that an order names. The caller must be the actor's worker.
func (sh *shard) retryCall(j *job) {
	which, over := parkedCall{j.to.actor, j.order.id}, make(chan struct{})
	sh.parking.attempts.Store(which, over)
	done := j.done
	j.done = func(ack api.Ack, err error) {
		sh.parking.attempts.Delete(which)
		close(over)
		done(ack, err)
	}
	sh.resubmitAfter(j, func() *attempt { return sh.tryParked(j) })
}

// awaitRetry reports whether an attempt at the order's call is under way, and if so puts the order off until its end.
func (sh *shard) awaitRetry(j *job) bool {
	over, underWay := sh.parking.attempts.Load(parkedCall{j.to.actor, j.order.id})
	if underWay {
		sh.resubmitAfter(j, func() *attempt {
			select {
			case <-over.(chan struct{}):
			case <-sh.session.Context().Done():
			}
			return nil
		})
	}
	return underWay
}

// resubmitAfter frees the worker, and puts an order in the mailbox again once wait has returned.
// The job keeps its admission until then, which bounds how many wait.
func (sh *shard) resubmitAfter(j *job, wait func() *attempt) {
	j.work.Release()
	j.parked, j.body = nil, nil
	sh.Memory.Force(goroutineCost)
	// Nobody waits for this goroutine, since a provider may be slow to heed the session's end.
	go func() {
		again := &job{order: j.order, attempt: wait(), done: j.done}
		sh.Memory.Release(goroutineCost)
		if sh.session.Context().Err() != nil {
			sh.answer(j, api.Ack{}, ErrNotHost)
			return
		}
		j.done = func(api.Ack, error) { sh.accept(j.to.actor, admission.Promised, again) }
		sh.answer(j, api.Ack{}, nil)
	}()
}

// tryParked makes the attempt once the service has a slot free. It returns nil if the call or the session has ended by then.
// Parked calls wait for slots one at a time, so that the service's other calls do not queue behind them all.
func (sh *shard) tryParked(j *job) *attempt {
	s := sh.service(j.service)
	if !sh.acquire(s.nextParked) {
		return nil
	}
	acquired := sh.acquire(s.slots)
	if <-s.nextParked; !acquired {
		return nil
	}
	defer func() { <-s.slots }()
	call, _ := sh.session.Timer(j.to.actor, j.timer) // an error ends the session
	if call == nil || call.SetAt != j.number {
		return nil
	}
	return sh.try(s, j.to.actor, j.timer, call, true)
}

// acquire takes a place in a semaphore, unless the session ends first.
func (sh *shard) acquire(semaphore chan<- struct{}) bool {
	select {
	case semaphore <- struct{}{}:
		return true
	case <-sh.session.Context().Done():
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
	}
	return a.reschedule(j, call, j.attempt)
}
