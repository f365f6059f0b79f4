package host

import (
	"context"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/api"
)

// shortWait is how long a predecessor is waited for if it may have been refused. One that was
// let in is seldom later than that, and one that was not stays away for a second or more.
const shortWait = 250 * time.Millisecond

// NoteRefusal says that this node has just answered a token's send with 429.
func (h *Host) NoteRefusal(token string) { h.refusals.Of(token).Note() }

// wait is a postponed job's wait for one id. A job that names several may have one after another.
type wait struct {
	job    *job
	id     string
	linked bool // the job does not name the id, but has it from a [link]
	expiry *time.Timer
}

// postpone sets a client's message aside until one that it comes after has had
// its turn, or its time is up. It holds up nothing else meanwhile.
//
// A caller's postponed jobs count as one holder of the node's memory, and not as part of their
// mailboxes, where they would keep out the very messages that they wait for.
func (a *activation) postpone(w *wait) error {
	j := w.job
	j.work.Release()
	a.mu.Lock()
	defer a.mu.Unlock()
	if w.mayKeep(false) {
		return w.keep()
	} else if err := a.roomToWait(j); err != nil {
		return err
	} else if a.postponed == nil {
		a.postponed, a.copies = map[string][]*wait{}, map[string][]*wait{}
	}
	a.postponed[w.id] = append(a.postponed[w.id], w)
	a.copies[j.id] = append(a.copies[j.id], w)
	a.nPostponed++
	a.setAside(j, +1)
	a.awaitPredecessor(w, time.Now(), shortWait)
	a.breakCycle(w)
	return nil
}

// roomToWait says why a job's caller cannot have another wait or link. The caller holds the lock.
func (a *activation) roomToWait(j *job) error {
	switch sh := a.shard; {
	case sh.over.Load():
		return ErrNotHost
	case !sh.Memory.Fits(admission.Client, int(j.batch.client.postponed.Load())+int(a.nPostponed)*jobOverhead, 0):
		return sh.shed()
	}
	return nil
}

// awaitPredecessor lets a postponed job wait so long, and then twice as long again and again
// until its deadline, unless its caller is being refused. The caller holds the lock.
//
// A job whose predecessor got 429 would otherwise wait out its time, and so would the answer
// to its batch. Nobody can say which jobs those are, since most batches are refused unparsed.
func (a *activation) awaitPredecessor(w *wait, since time.Time, length time.Duration) {
	sh, j := a.shard, w.job
	whole := j.batch.Deadline.Sub(since)
	length = min(length, whole)
	w.expiry = time.AfterFunc(time.Until(since.Add(length/2)), func() {
		var kept error
		var backlogged bool
		a.change(func() {
			if backlogged = a.kept != nil && w.backlogged(); w.mayKeep(true) && a.stopWaiting(w) {
				kept = w.keep()
			}
		})
		if kept != nil {
			sh.answer(j, api.Ack{}, kept)
			return
		} else if length == whole || backlogged || j.send.AfterRefusal || sh.refusals.Of(j.send.Caller.Token).Recent() {
			a.giveUp(w, since.Add(length))
			return
		}
		a.mu.Lock()
		defer a.mu.Unlock()
		if slices.Contains(a.postponed[w.id], w) {
			a.awaitPredecessor(w, since, 2*length)
		}
	})
}

// giveUp uses the second half of a job's wait to prepare its answer. To say that the
// predecessor is missing is to read the actor, and a host that was replaced would say
// it of a message that its successor has applied. Most waits are over long before
// this, and cost no round trip.
func (a *activation) giveUp(w *wait, until time.Time) {
	sh := a.shard
	ctx, cancel := context.WithDeadline(context.Background(), w.job.batch.Deadline)
	defer cancel()
	err := errUnconfirmed
	if sh.session.Log.Barrier(ctx) == nil {
		err = errPredecessor(w.id)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if slices.Contains(a.postponed[w.id], w) {
		w.expiry = time.AfterFunc(time.Until(until), func() {
			if a.expire(w) {
				sh.answer(w.job, api.Ack{}, err)
			}
		})
	}
}

var errUnconfirmed error = api.Errorf(api.CodeUnavailable,
	"the actor's host has not seen the message that this one comes after, and could not reach a majority to be sure; retry with the same id")

// errPredecessor cannot tell an id that never came from one that has expired. Only the sender can.
func errPredecessor(id string) error {
	return api.Errorf(api.CodePredecessorMissing, "the actor does not know the id %q. If that message has had no 200 or 422, send it, and then retry this one. "+
		"If it has, its id has expired: do not send it again, and retry this one without naming it", id)
}

// expire ends a wait, unless it is over.
func (a *activation) expire(w *wait) (ended bool) {
	a.change(func() {
		if ended = a.stopWaiting(w); ended {
			w.failed()
		}
	})
	return ended
}

// The rest is for callers that hold the lock.

// stopWaiting reports false if the wait was over already.
func (a *activation) stopWaiting(w *wait) bool {
	if !remove(a.postponed, w.id, w) {
		return false
	}
	a.forget(w)
	return true
}

// remove takes an item out of one of a map's lists, and reports whether it was there.
func remove[T comparable](lists map[string][]T, key string, item T) bool {
	list := lists[key]
	i := slices.Index(list, item)
	if i < 0 {
		return false
	}
	if lists[key] = slices.Delete(list, i, i+1); len(list) == 1 {
		delete(lists, key)
	}
	return true
}

// recall returns the jobs that wait for id to the mailbox.
func (a *activation) recall(id string) {
	waits := a.postponed[id]
	delete(a.postponed, id)
	for _, w := range waits {
		a.forget(w)
		a.mailbox.recall(w.job)
	}
}

// recallCopies returns the jobs that have id themselves, and are repeats from now on.
// They go first, to leave their links before anything that comes after id is screened.
func (a *activation) recallCopies(id string) {
	var jobs jobList
	for _, w := range slices.Clone(a.copies[id]) {
		a.stopWaiting(w)
		jobs.push(w.job)
	}
	a.mailbox.recallFirst(jobs)
}

func (a *activation) forget(w *wait) {
	remove(a.copies, w.job.id, w)
	w.expiry.Stop()
	a.setAside(w.job, -1)
	a.endWait()
}

func (a *activation) endWait() {
	if a.nPostponed--; a.nPostponed == 0 {
		a.postponed, a.copies, a.links = nil, nil, nil
	}
}

// setAside moves a job's cost from its actor to its caller's postponed jobs, or with -1 back.
func (a *activation) setAside(j *job, sign int64) {
	j.batch.client.postponed.Add(sign * int64(j.held.Bytes()))
	j.count(-sign)
}
