package host

import (
	"context"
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
	}
	a.order.add(w)
	w.await(time.Now(), shortWait)
	if freed := a.order.breakCycle(w); freed != nil {
		a.mailbox.push(freed)
	}
	return nil
}

// roomToWait says why a job's caller cannot have another wait or link. The caller holds the lock.
func (a *activation) roomToWait(j *job) error {
	switch sh := a.shard; {
	case sh.over.Load():
		return ErrNotHost
	case !sh.Memory.Fits(admission.Client, int(j.batch.client.postponed.Load())+int(a.order.count)*jobOverhead, 0):
		return sh.shed()
	}
	return nil
}

// await lets a postponed job wait so long, and then twice as long again and again
// until its deadline, unless its caller is being refused. The caller holds the lock.
//
// A job whose predecessor got 429 would otherwise wait out its time, and so would the answer
// to its batch. Nobody can say which jobs those are, since most batches are refused unparsed.
func (w *wait) await(since time.Time, length time.Duration) {
	j, a, sh := w.job, w.job.to, w.job.to.shard
	whole := j.batch.Deadline.Sub(since)
	length = min(length, whole)
	w.expiry = time.AfterFunc(time.Until(since.Add(length/2)), func() {
		var kept error
		var backlogged bool
		a.change(func() {
			backlogged = a.order.kept != nil && w.backlogged()
			if w.mayKeep(true) && a.order.stopWaiting(w) {
				kept = w.keep()
			}
		})
		if kept != nil {
			sh.answer(j, api.Ack{}, kept)
			return
		} else if length == whole || backlogged || j.send.AfterRefusal || sh.refusals.Of(j.send.Caller.Token).Recent() {
			w.giveUp(since.Add(length))
			return
		}
		a.mu.Lock()
		defer a.mu.Unlock()
		if a.order.has(w) {
			w.await(since, 2*length)
		}
	})
}

// giveUp uses the second half of a job's wait to prepare its answer. To say that the
// predecessor is missing is to read the actor, and a host that was replaced would say
// it of a message that its successor has applied. Most waits are over long before
// this, and cost no round trip.
func (w *wait) giveUp(until time.Time) {
	a, sh := w.job.to, w.job.to.shard
	ctx, cancel := context.WithDeadline(context.Background(), w.job.batch.Deadline)
	defer cancel()
	err := errUnconfirmed
	if sh.session.Log.Barrier(ctx) == nil {
		err = errPredecessor(w.id)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.order.has(w) {
		w.expiry = time.AfterFunc(time.Until(until), func() {
			if w.expire() {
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
func (w *wait) expire() (ended bool) {
	a := w.job.to
	a.change(func() {
		if ended = a.order.stopWaiting(w); ended {
			w.failed()
		}
	})
	return ended
}

// setAside moves a job's cost from its actor to its caller's postponed jobs, or with -1 back.
func (j *job) setAside(sign int64) {
	j.batch.client.postponed.Add(sign * int64(j.held.Bytes()))
	j.count(-sign)
}
