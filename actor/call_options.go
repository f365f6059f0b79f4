package actor

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// CallOption names or bounds a [Call]. Of two of one sort, the later counts.
type CallOption interface {
	applyTo(call *app.Call, now time.Time, e *effects)
}

// CallName says which of all calls to a service one is.
type CallName struct {
	name   string
	global bool
}

// Named gives a call a name that is the calling actor's own, such as "invoice/812". Its key then depends
// only on that name, the actor, the service and the cluster, whose restores count as the same one.
// So make the name of what the call is for, and never of the time or of chance.
//
// One name is one call, for the actor's life. While that is pending, or once the service has replied
// or refused, another is not made, and its sequel gets [Unanswered] with [ErrNameUsed]. So a new try after a refusal needs
// a new name. A call that ended unanswered leaves its name free, from its sequel on: ask for the same
// thing under it again, and the service's answer tells whether it had acted.
//
// If the name is not 1 to 256 bytes of UTF-8, the turn's own message is refused.
func Named(name string) CallName { return CallName{name: name} }

// NamedGlobally is [Named] for a name that gives the same key whichever actor calls. It is for a
// caller whose own key is made up, and so may be another after a restore. If two actors use
// the name, both calls leave, and it is for the service to act once and answer both.
func NamedGlobally(name string) CallName { return CallName{name: name, global: true} }

func (n CallName) applyTo(call *app.Call, _ time.Time, e *effects) {
	if call.Name, call.Global = n.name, n.global; !ident.ValidKey(n.name) {
		e.refusal = fmt.Errorf("cannot name a call %.40q: a name is 1 to %d bytes of UTF-8", n.name, ident.MaxKeyBytes)
	}
}

// Independent says that a call would have the same name, and ask for the same, whatever had come of the actor's
// earlier calls. That is so for an e-mail, or a debit for one fee, and not for a debit of whatever is open.
//
// It matters only once [Turn.AfterLoss] is true, to an actor that has been erased since. The erasure may have destroyed the
// news that a lost call did more than its repeat asked for, or the count that named it. So any later call that
// is not independent is parked, until an operator has compared it with the service's books.
func Independent() CallOption { return independent{} }

type independent struct{}

func (independent) applyTo(call *app.Call, _ time.Time, _ *effects) { call.Independent = true }

// Deadline ends a call that has no answer so long after [Turn.Now]: the context of an attempt
// ends, no other begins, and the sequel gets [Unanswered] with [ErrTimeout]. With zero or less none is made at all.
// The time for which calls are held, after a restore or a recovery, does not count.
func Deadline(after time.Duration) CallOption { return deadline(after) }

type deadline time.Duration

func (d deadline) applyTo(call *app.Call, now time.Time, _ *effects) {
	call.Deadline = now.Add(max(time.Duration(d), 0))
}

// Retry is the [CallOption] that says how a call is tried again after an error.
type Retry struct {
	// Attempts is how many may fail before the sequel gets [Unanswered] with [ErrGaveUp]; any number if zero.
	// One that a failover or another call's crash cuts short is not counted, so even with 1 the service may see
	// the key again. Nor is one that never enters the provider, as on a host that cannot read the request.
	Attempts int
	// The wait after an attempt doubles from FirstWait to LongestWait, and is then cut by up to half, at random.
	// They are 0.2 s and 10 s if zero, and at most a year.
	FirstWait, LongestWait time.Duration
}

func (r Retry) applyTo(call *app.Call, _ time.Time, e *effects) {
	if r.Attempts < 0 || r.FirstWait < 0 || r.LongestWait < 0 || 0 < r.LongestWait && r.LongestWait < r.FirstWait {
		e.failure = fmt.Errorf("cannot retry a call by %+v: nothing may be negative, nor FirstWait over LongestWait", r)
		return
	}
	wait := func(d time.Duration) time.Duration { // whole milliseconds, as it is stored
		return (min(d, app.LongestTimeout) + time.Millisecond - 1).Truncate(time.Millisecond)
	}
	call.Retry = app.Retry{Attempts: uint32(min(r.Attempts, math.MaxInt32)), FirstWait: wait(r.FirstWait), LongestWait: wait(r.LongestWait)}
}

// Unanswered is given to the sequel of a call that ended without its service's answer. It is no [Refusal].
type Unanswered struct {
	// Cause is [ErrTimeout], [ErrCancelled], [ErrGaveUp], [ErrSkipped] or [ErrNameUsed]. [errors.Is] finds it.
	Cause error
	// MayHaveActed is false only if the service has surely not acted on this call, and never will: no attempt was
	// begun, or each failed with [ErrNotSent]. Nobody can be sure of that for a call that was pending at a failover, nor for any
	// in a cluster that has had a restore or a recovery, since a lost turn may have made it before.
	MayHaveActed bool
	// LastError is that of the last attempt, if any has failed.
	LastError string
}

// The causes of [Unanswered], besides [ErrTimeout].
var (
	ErrCancelled = errors.New("the call was cancelled")
	ErrGaveUp    = errors.New("the call has had all its attempts")
	ErrSkipped   = errors.New("an operator has skipped the call")
	ErrNameUsed  = errors.New("another call has had that name")
)

// ErrNotSent is for a provider to wrap, if it knows that the service has not acted on an attempt and never will.
// A connection that was refused shows that; a time-out or a 503 does not.
var ErrNotSent = app.ErrNotSent

// RetryAfter is for a provider to return in place of err, if its service has said when to try again. That call's next
// attempt then comes no sooner, whatever its [Retry] says; the wait is at most a year. The attempt counts as a failure,
// and a [Deadline] still ends the call. err may wrap [ErrNotSent].
func RetryAfter(wait time.Duration, err error) error {
	return &app.RetryAfter{Wait: min(max(wait, 0), app.LongestTimeout), Cause: err}
}

var causes = map[app.Why]error{
	app.PastDeadline: ErrTimeout, app.Cancelled: ErrCancelled, app.GaveUp: ErrGaveUp, app.Skipped: ErrSkipped, app.NameUsed: ErrNameUsed,
}

func unanswered(data []byte) *Unanswered {
	n := app.NoAnswerOf(data)
	return &Unanswered{Cause: causes[n.Why], MayHaveActed: n.MayHaveActed, LastError: n.LastError}
}

func (u *Unanswered) Error() string {
	text := fmt.Sprint(u.Cause)
	if u.MayHaveActed {
		text += ", and the service may have acted"
	}
	if u.LastError != "" {
		text += "; the last error was: " + u.LastError
	}
	return text
}

func (u *Unanswered) Unwrap() error { return u.Cause }
