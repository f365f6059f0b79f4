package client

import (
	"strconv"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// A message is in doubt once an attempt has ended in silence or a 503: a paused node
// may hold that copy, and pass it on at any later time. Only an answer that rests on
// a saved turn ends the doubt. A rejection does not, since the copy may meet another
// token, program or state than the attempt that was rejected.
//
// A handler may fail for ever, or be too old for its actor, and a body may never fit. So there the cluster helps. Each
// request has a number, and one with a message in doubt asks that a failure bar the earlier copies; see [api.Attempt].
//
// After any other rejection, the message can neither leave its line nor be sent in a loop, for it
// may be rejected for ever. So it blocks the line: every caller there gets an error, and
// nothing is sent until the actor's next message has it tried once more.
//
// The id of a message with ForgetID expires, and a repeat would then be applied again. So each request says
// how old its doubts are. The cluster answers "expired" for one that is too old, and the Client gives that up.
// A call that repeats the id takes over its age (doubtstarts.go), and so gets the same answer.

// reject handles an answer that ends a call without taking the actor's turn.
func (b *backlog) reject(k *call, rejection *api.Error, out *results) {
	l := k.line
	l.stopAndWait.noteRejection()
	if rejection.Code == api.CodeExpired {
		k.forgotten, k.repeat = true, true // it may be applied, even if not by this call
		if k.doubts != nil && k.done != nil {
			k.doubts.note(k.messageID(), k.doubtSince, true)
		}
	}
	if judgesMessage(rejection.Code) {
		k.kept = false
		k.answer(Ack{}, k.failure(rejection), out)
	} else {
		k.fail(rejection, out)
	}
	switch {
	case k.droppable():
		l.failures = 0
		b.settle(k, Ack{}, nil, out)
	case k == l.head:
		b.block(l, rejection, out)
	default: // it is tried again when those ahead of it are settled
		l.cursor = l.head
		l.failures = max(l.failures, 1)
	}
}

// judgesMessage reports whether a rejection is a verdict on the message, and not on who sent it, or where to.
// Only that takes away the place of one whose caller has heard [ErrUnknown].
func judgesMessage(code Code) bool {
	switch code {
	case api.CodeInvalid, api.CodeTooLarge, api.CodeUnknownType, api.CodeUnknownMessage,
		api.CodeNotFound, api.CodeNotYet, api.CodeHandlerFailed, api.CodeConflict, api.CodeExpired:
		return true
	}
	return false
}

// wantsSettled reports whether a call's next attempt asks that its failure end the doubt. That costs the host
// a commit. So a stuck actor's message asks only once its room is needed, and no caller waits for it.
func (d *dispatcher) wantsSettled(k *call) bool {
	if last, _ := k.lastErr.(*api.Error); last != nil && last.ActorOnly && k.handlerFailures == 0 {
		return (k.uncertain || k.kept) && k.done == nil && d.backlog.room.stalled > d.backlog.room.limit
	}
	return k.uncertain
}

// beginDoubt notes that the latest attempt may be applied.
func (k *call) beginDoubt() {
	if k.doubtSince = earlier(k.doubtSince, k.left); k.doubts != nil {
		k.doubts.note(k.messageID(), k.doubtSince, false)
	}
}

// shareDoubt gives a call the age of any other's doubt about its id.
func (k *call) shareDoubt() {
	if k.doubts != nil {
		k.doubtSince = earlier(k.doubtSince, k.doubts.of(k.messageID()).since)
	}
}

// endDoubt notes that the cluster has spoken for every attempt with the call's id.
func (k *call) endDoubt() {
	if k.doubtSince = (time.Time{}); k.doubts != nil {
		k.doubts.end(k.messageID())
	}
}

// doubtAges returns the value of [api.HeaderDoubt] for a batch, or "" if it needs none.
func doubtAges(calls []*call) string {
	var ages []string
	for i, k := range calls {
		if k.doubtSince.IsZero() {
			continue
		}
		// The monotonic clock stands still while a machine sleeps, and the wall clock may be set back.
		if age := max(time.Since(k.doubtSince), time.Since(k.doubtSince.Round(0))); age >= time.Second {
			for len(ages) < i {
				ages = append(ages, "0")
			}
			ages = append(ages, strconv.FormatInt(int64(age/time.Second), 10))
		}
	}
	if len(ages) == 1 && len(calls) > 1 { // which alone would speak for all
		ages = append(ages, "0")
	}
	return strings.Join(ages, ",")
}

// block stops a line whose head is in doubt and rejected, and answers the calls behind that.
func (b *backlog) block(l *line, rejection *api.Error, out *results) {
	var blocked error = &BlockedError{ID: l.head.ID, Rejection: rejection}
	for k := l.tail; k != l.head; {
		prev, cause := k.prev, blocked
		if k.ID == l.head.ID || rejection.Code == api.CodeUnauthenticated || rejection.Code == api.CodeWrongCluster {
			cause = rejection // it would have got the same
		}
		if k.fail(cause, out); k.droppable() {
			b.settle(k, Ack{}, nil, out)
		}
		k = prev
	}
	l.cursor, l.failures = l.head, 1
	b.room.setStalled(l, true)
	b.setBlocked(l, true)
}

func (b *backlog) setBlocked(l *line, blocked bool) {
	if l.blocked == blocked {
		return
	}
	if l.blocked = blocked; blocked {
		b.blocked++
		tell(&l.eased)
	} else {
		b.blocked--
	}
}

// Forget gives up a message whose call has ended with [ErrUnknown]: the Client stops
// sending it, and lets the actor's later messages go. It is still applied at most once,
// but if a delayed copy is applied after all, that may be after them.
//
// It is the way past a [BlockedError] whose cause cannot be mended, such as a
// message that the program no longer has.
//
// It also frees an id that has got [CodeExpired], whose next use is then a new message. For any other id it does nothing.
func (c *Client) Forget(actorType, key, id string) {
	c.sends.lock()
	defer c.mu.Unlock()
	if message := (messageID{actorType, key, id}); c.sends.backlog.doubts.of(message).expired {
		c.sends.backlog.doubts.end(message)
	}
	to := ident.Actor{Type: actorType, Key: key}
	l := c.sends.backlog.ordered.find(to, hashOf(to))
	if l == nil {
		return
	}
	for k := l.tail; k != nil; {
		prev := k.prev
		if k.ID == id && k.done == nil {
			if k.forgotten = true; k.droppable() {
				c.sends.backlog.settle(k, Ack{}, nil, nil) // which has nobody to answer
			}
		}
		k = prev
	}
	c.sends.wake(l)
	c.sends.backlog.room.signal()
}
