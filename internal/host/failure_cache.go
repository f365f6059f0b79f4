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
)

// failureCache has the handlers' failures that may have come too late for their callers. A turn leaves
// a receipt for the next attempt, but a failure leaves nothing. So a caller that waits for less
// time than the handler takes to fail would get only 503s, and have it run for ever.
//
// Each is told once, in place of a run. That is true of the attempt that gets it, which is not
// applied either, and the attempt after that runs the handler again.
//
// "Not yet" is kept likewise. But a caller who has heard that may have sent what the message waits for,
// so it is told only to one who has not.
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
	err     *api.Error
	at      time.Time
	unheard bool // its caller's time had run out
}

// keep remembers a client's failure if its run has left the caller less time than it took. When
// there are too many it keeps the old ones, or each might be gone before its caller came back.
func (c *failureCache) keep(a ident.Actor, j *job, failure *api.Error) {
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
	if len(c.by) < maxCachedFailures {
		// The key must not hold on to the request that its strings are part of.
		a.Key = strings.Clone(a.Key)
		c.by[failureKey{a, strings.Clone(j.id), j.fingerprint()}] = lateFailure{failure, now, now.After(j.batch.Deadline)}
		c.latest = now
		c.any.Store(true)
	}
}

// take returns the cached failure of a job's last attempt, or nil.
func (c *failureCache) take(a ident.Actor, j *job) *api.Error {
	if !c.any.Load() {
		return nil
	}
	key := failureKey{a, j.id, j.fingerprint()}
	c.mu.Lock()
	defer c.mu.Unlock()
	f, ok := c.by[key]
	delete(c.by, key)
	if time.Since(c.latest) > cachedFailureLife {
		clear(c.by)
	}
	c.any.Store(len(c.by) > 0)
	if !ok || time.Since(f.at) > cachedFailureLife {
		return nil
	} else if f.err.Code == api.CodeNotYet && !f.unheard && !j.send.Attempt.Settle { // which only one in doubt asks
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
	failure := a.shard.failures.take(a.actor, j)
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
