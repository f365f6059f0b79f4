package host

import (
	"maps"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/journal"
)

const (
	maxCachedFailures = 256
	cachedFailureLife = time.Minute

	// A busy actor moves on between any two attempts. So once it has done so this often, a "not yet" is
	// told all the same, to an attempt that follows it as closely as a client's own retries do.
	maxOvertaken = 2
	retryGap     = 5 * time.Second
)

// failureCache has the handlers' failures that may have come too late for their callers. A turn leaves
// a receipt for the next attempt, but a failure leaves nothing. So a caller that waits for less
// time than the handler takes to fail would get only 503s, and have it run for ever.
//
// Each is told once, in place of a run. That is true of the attempt that gets it, which is not
// applied either, and the attempt after that runs the handler again.
//
// "Not yet" is kept likewise. But anybody may since have sent what the message waits for; see [lateFailure.stillNotYet].
type failureCache struct {
	any    atomic.Bool
	mu     sync.Mutex
	by     map[failureKey]lateFailure
	latest time.Time // of those
}

type failureKey struct {
	actor       ident.Actor
	id          string
	fingerprint journal.Digest
}

type lateFailure struct {
	err     *api.Error // nil once it is out of date
	at      time.Time
	took    time.Duration
	unheard bool // its caller's time had run out

	// Of a "not yet":
	position  ident.Position // the actor's
	overtaken int            // how many before it were out of date when the next attempt came
}

// stillNotYet reports whether a "not yet" may stand for a run of the handler, now that the actor is at that position.
func (f lateFailure) stillNotYet(position ident.Position, j *job) bool {
	switch {
	case !f.unheard && !j.send.Attempt.Settle: // it was heard, since only a caller in doubt asks that
		return false
	case time.Until(j.batch.Deadline) >= 2*f.took: // it has the time to hear a fresh answer
		return false
	}
	return position == f.position || f.overtaken >= maxOvertaken && time.Since(f.at) <= retryGap
}

// keep remembers a client's failure if its run has left the caller less time than it took. When
// there are too many it keeps the old ones, or each might be gone before its caller came back.
// The actor's position matters only for a "not yet".
func (c *failureCache) keep(a ident.Actor, position ident.Position, j *job, failure *api.Error) {
	now := time.Now()
	ofHandler := failure.Code == api.CodeHandlerFailed || failure.Code == api.CodeNotYet
	if !ofHandler || j.began.IsZero() || j.batch.Deadline.Sub(now) >= now.Sub(j.began) {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.by == nil {
		c.by = map[failureKey]lateFailure{}
	}
	maps.DeleteFunc(c.by, func(_ failureKey, f lateFailure) bool { return now.Sub(f.at) > cachedFailureLife })
	// The key must not hold on to the request that its strings are part of.
	a.Key = strings.Clone(a.Key)
	key := failureKey{a, strings.Clone(j.id), j.fingerprint()}
	if last, ok := c.by[key]; ok || len(c.by) < maxCachedFailures {
		c.by[key] = lateFailure{failure, now, now.Sub(j.began), now.After(j.batch.Deadline), position, last.overtaken}
		c.latest = now
		c.any.Store(true)
	}
}

// take returns the cached failure of a job's last attempt, or nil.
func (c *failureCache) take(a ident.Actor, position ident.Position, j *job) *api.Error {
	if !c.any.Load() {
		return nil
	}
	key := failureKey{a, j.id, j.fingerprint()}
	c.mu.Lock()
	defer c.mu.Unlock()
	f := c.by[key]
	if f.err != nil && f.err.Code == api.CodeNotYet && !f.stillNotYet(position, j) {
		f.err = nil
		f.overtaken++
		key.actor.Key, key.id = strings.Clone(a.Key), strings.Clone(j.id) // a map takes the key too
		c.by[key] = f
	} else {
		delete(c.by, key)
	}
	if time.Since(c.latest) > cachedFailureLife {
		clear(c.by)
	}
	c.any.Store(len(c.by) > 0)
	if time.Since(f.at) > cachedFailureLife {
		return nil
	}
	return f.err
}

// forget drops the failures of an actor that is being erased, since they may quote its state.
func (c *failureCache) forget(a ident.Actor) {
	if !c.any.Load() {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.by, func(key failureKey, _ lateFailure) bool { return key.actor == a })
}

// retell answers a job that is owed a turn with the failure of its last attempt, if that
// is cached. The caller must be the worker.
func (a *activation) retell(j *job) (answered bool) {
	if j.kind != sendJob {
		return false
	}
	failure := a.shard.failures.take(a.actor, a.journal.Position(), j)
	switch {
	case failure == nil:
		return false
	case failure.Code == api.CodeNotYet:
		a.tellNotYet(j, failure)
	default:
		a.tellFailure(j, failure)
	}
	return true
}
