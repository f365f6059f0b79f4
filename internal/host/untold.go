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
	maxUntold  = 256
	untoldLife = time.Minute
)

// untold has the handlers' failures that may have come too late for their callers. A turn leaves
// a receipt for the next attempt, but a failure leaves nothing. So a caller that waits for less
// time than the handler takes to fail would get only 503s, and have it run for ever.
//
// Each is told once, in place of a run. That is true of the attempt that gets it, which is not
// applied either, and the attempt after that runs the handler again.
type untold struct {
	any    atomic.Bool
	mu     sync.Mutex
	by     map[untoldKey]lateFailure
	latest time.Time // of those
}

type untoldKey struct {
	actor       ident.Actor
	id          string
	fingerprint journal.Digest
}

type lateFailure struct {
	err *api.Error
	at  time.Time
}

// keep remembers a client's failure if its run has left the caller less time than it took. When
// there are too many it keeps the old ones, or each might be gone before its caller came back.
func (u *untold) keep(a ident.Actor, j *job, failure *api.Error) {
	now := time.Now()
	if failure.Code != api.CodeHandlerFailed || j.began.IsZero() || j.batch.Deadline.Sub(now) >= now.Sub(j.began) {
		return
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.by == nil {
		u.by = map[untoldKey]lateFailure{}
	}
	maps.DeleteFunc(u.by, func(_ untoldKey, f lateFailure) bool { return now.Sub(f.at) > untoldLife })
	if len(u.by) < maxUntold {
		// The key must not hold on to the request that its strings are part of.
		a.Key = strings.Clone(a.Key)
		u.by[untoldKey{a, strings.Clone(j.id), j.fingerprint()}] = lateFailure{failure, now}
		u.latest = now
		u.any.Store(true)
	}
}

// take returns the untold failure of a job's last attempt, or nil.
func (u *untold) take(a ident.Actor, j *job) *api.Error {
	if !u.any.Load() {
		return nil
	}
	key := untoldKey{a, j.id, j.fingerprint()}
	u.mu.Lock()
	defer u.mu.Unlock()
	f, ok := u.by[key]
	delete(u.by, key)
	if time.Since(u.latest) > untoldLife {
		clear(u.by)
	}
	u.any.Store(len(u.by) > 0)
	if !ok || time.Since(f.at) > untoldLife {
		return nil
	}
	return f.err
}

// forget drops the failures of an actor that is being erased, since they may quote its state.
func (u *untold) forget(a ident.Actor) {
	if !u.any.Load() {
		return
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	maps.DeleteFunc(u.by, func(key untoldKey, _ lateFailure) bool { return key.actor == a })
}

// retell answers a job that is owed a turn with the failure of its last attempt, if that
// is untold. The caller must be the worker.
func (a *activation) retell(j *job) (answered bool) {
	if j.kind != sendJob {
		return false
	}
	if failure := a.shard.untold.take(a.actor, j); failure != nil {
		a.tellFailure(j, failure)
		return true
	}
	return false
}
