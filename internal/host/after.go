package host

import (
	"context"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/api"
)

// shortWait is how long a predecessor is waited for if it may have been refused. One that was
// let in is seldom later than that, and one that was not stays away for a second or more.
const shortWait = 250 * time.Millisecond

// NoteRefusal says that this node has just answered a token's send with 429.
func (h *Host) NoteRefusal(token string) { h.refusals.Of(token).Note() }

// postpone sets a client's message aside until the one that it comes after has had
// its turn, or its time is up. It holds up nothing else meanwhile.
//
// A caller's postponed jobs count as one holder of the node's memory, and not as part of their
// mailboxes, where they would keep out the very messages that they wait for.
func (a *activation) postpone(j *job) error {
	sh := a.shard
	j.work.Release()
	sh.mu.Lock()
	defer sh.mu.Unlock()
	switch {
	case sh.over:
		return ErrNotHost
	case !sh.Memory.Fits(admission.Client, int(j.client.postponed.Load())+a.nPostponed*jobOverhead, 0):
		return sh.shed()
	case a.postponed == nil:
		a.postponed = map[string][]*job{}
	}
	a.postponed[j.after] = append(a.postponed[j.after], j)
	a.nPostponed++
	a.setAside(j, +1)
	a.awaitPredecessor(j, time.Now(), shortWait)
	return nil
}

// awaitPredecessor lets a postponed job wait so long, and then twice as long again and again
// until its deadline, unless its caller is being refused. The caller holds the lock.
//
// A job whose predecessor got 429 would otherwise wait out its time, and so would the answer
// to its batch. Nobody can say which jobs those are, since most batches are refused unparsed.
func (a *activation) awaitPredecessor(j *job, since time.Time, wait time.Duration) {
	sh, whole := a.shard, j.deadline.Sub(since)
	wait = min(wait, whole)
	j.expiry = time.AfterFunc(time.Until(since.Add(wait/2)), func() {
		if wait == whole || j.afterRefusal || sh.refusals.Of(j.token).Recent() {
			a.giveUp(j, since.Add(wait))
			return
		}
		sh.mu.Lock()
		defer sh.mu.Unlock()
		if slices.Contains(a.postponed[j.after], j) {
			a.awaitPredecessor(j, since, 2*wait)
		}
	})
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

// errPredecessor cannot tell an id that never came from one that has expired. Only the sender can.
func errPredecessor(j *job) error {
	return api.Errorf(api.CodePredecessorMissing, "the actor does not know the id %q. If that message has had no 200 or 422, send it, and then retry this one. "+
		"If it has, its id has expired: do not send it again, and retry this one without naming it", j.after)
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
	a.setAside(j, -1)
	if a.nPostponed--; a.nPostponed == 0 {
		a.postponed = nil
	}
}

// setAside moves a job's cost from its actor to its caller's postponed jobs, or with -1 back.
func (a *activation) setAside(j *job, sign int64) {
	j.client.postponed.Add(sign * int64(j.held.Bytes()))
	a.admitted.Add(-sign * int64(j.held.Bytes()))
}
