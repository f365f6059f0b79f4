package host

import (
	"context"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/api"
)

// Postponed jobs have limits of their own. If they could fill a mailbox, they would
// keep out the very message that they wait for.
const (
	maxPostponed      = 4096
	maxPostponedBytes = 24 << 20
)

// postpone sets a client's message aside until the one that it comes after has had
// its turn, or its time is up. It holds up nothing else meanwhile.
func (a *activation) postpone(j *job) error {
	sh := a.shard
	sh.mu.Lock()
	defer sh.mu.Unlock()
	switch {
	case sh.over:
		return ErrNotHost
	case a.nPostponed >= maxPostponed || sh.postponed.Load() > maxPostponedBytes:
		return errActorBusy
	case a.postponed == nil:
		a.postponed = map[string][]*job{}
	}
	a.postponed[j.after] = append(a.postponed[j.after], j)
	a.nPostponed++
	sh.postponed.Add(j.cost)
	wait := time.Until(j.deadline)
	if j.patience > 0 {
		wait = min(wait, j.patience)
	}
	until := time.Now().Add(wait)
	j.expiry = time.AfterFunc(wait/2, func() { a.giveUp(j, until) })
	return nil
}

// giveUp uses the second half of a job's wait to prepare its answer. To say that the
// predecessor is missing is to read the actor, and a host that was replaced would say
// it of a message that its successor has applied. Most waits are over long before
// this, and cost no round trip.
func (a *activation) giveUp(j *job, until time.Time) {
	sh := a.shard
	ctx, cancel := context.WithDeadline(context.Background(), j.deadline)
	defer cancel()
	err := errUnconfirmed
	if sh.session.Log.Barrier(ctx) == nil {
		err = errPredecessor(j)
	}
	sh.mu.Lock()
	defer sh.mu.Unlock()
	if slices.Contains(a.postponed[j.after], j) {
		j.expiry = time.AfterFunc(time.Until(until), func() {
			if a.expire(j) {
				sh.answer(j, api.Ack{}, err)
			}
		})
	}
}

var errUnconfirmed error = api.Errorf(api.CodeUnavailable,
	"the actor's host has not seen the message that this one comes after, and could not reach a majority to be sure; retry with the same id")

func errPredecessor(j *job) error {
	return api.Errorf(api.CodePredecessorMissing, "message %q has not been applied; send it, then retry this one", j.after)
}

// expire takes a job out, if it is still postponed.
func (a *activation) expire(j *job) bool {
	a.shard.mu.Lock()
	defer a.shard.mu.Unlock()
	jobs := a.postponed[j.after]
	i := slices.Index(jobs, j)
	if i < 0 {
		return false
	}
	if a.postponed[j.after] = slices.Delete(jobs, i, i+1); len(jobs) == 1 {
		delete(a.postponed, j.after)
	}
	a.forget(j)
	a.review()
	return true
}

// recall returns the jobs that wait for id to the mailbox. The caller holds the lock.
func (a *activation) recall(id string) {
	jobs := a.postponed[id]
	if jobs == nil {
		return
	}
	delete(a.postponed, id)
	for _, j := range jobs {
		j.expiry.Stop()
		a.forget(j)
	}
	a.mailbox = append(a.mailbox, jobs...)
}

func (a *activation) forget(j *job) {
	a.shard.postponed.Add(-j.cost)
	if a.nPostponed--; a.nPostponed == 0 {
		a.postponed = nil
	}
}
