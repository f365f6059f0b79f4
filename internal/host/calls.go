package host

import (
	"fmt"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/wake"
	"github.com/keelhaul/keelhaul/internal/host/quarantine"
	"github.com/keelhaul/keelhaul/internal/host/sandbox"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// failurePause keeps a failed attempt's slot taken. A service that fails at once
// would otherwise be asked, and the journal written, as fast as both can go.
const failurePause = 100 * time.Millisecond

// service is an [app.Service] with the node's limit on it.
type service struct {
	*app.Service // nil if the program lacks it
	slots        chan struct{}
	nextParked   chan struct{} // held by the one parked call that may wait for a slot
}

func newService(s *app.Service) service {
	return service{s, make(chan struct{}, s.Concurrency), make(chan struct{}, 1)}
}

// service finds one by name. The calls of one that the program lacks fail, and so wait
// for a program that has it.
func (h *Host) service(name string) service {
	if s, ok := h.services[name]; ok {
		return s
	}
	return service{slots: make(chan struct{}, 1), nextParked: make(chan struct{}, 1)}
}

// calls makes a shard's calls to the outside.
//
// They are read from the disk, so none can leave before its turn is committed,
// and memory holds only those under way. What an attempt finds is journaled: a
// result, which the sequel then fires with, or the time of the next attempt. If
// that is lost, or an old host is still at it, the service sees the key again.
type calls struct {
	*shard

	mu      sync.Mutex
	callers map[journal.Agenda]*caller // for the services that have had calls; nil once the session is over
	running sync.WaitGroup
}

// caller works through one service's agenda. An attempt has a slot only while the service has it. What
// it found may then wait long for a slow actor, and counts only against that actor's [lane].
type caller struct {
	*firing
	service  service
	underWay sync.Map // of journal.Firing, which the agenda lists until the attempt is journaled
}

// attempt is what one try at a call found.
type attempt struct {
	dueMs  int64 // tells it from the call's other attempts
	result app.Result
	err    error
}

func (c *calls) run() {
	_ = c.session.FirstCalls(c.expect) // an error ends the session
	<-c.session.Context().Done()
	c.mu.Lock()
	c.callers = nil
	c.mu.Unlock()
	c.running.Wait()
}

// expect notes that an agenda has something committed that is due at dueMs.
func (c *calls) expect(agenda journal.Agenda, slice ident.Slice, dueMs int64) {
	if agenda == journal.Timers {
		c.timers.expect(slice, dueMs)
	} else if caller := c.callerOf(agenda); caller != nil {
		caller.expect(slice, dueMs)
	}
}

func (c *calls) callerOf(name journal.Agenda) *caller {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.callers != nil && c.callers[name] == nil {
		fresh := &caller{firing: newFiring(newTimers(c.shard, name)), service: c.service(string(name))}
		c.callers[name], fresh.begin = fresh, fresh.attempt
		c.running.Go(fresh.follow)
	}
	return c.callers[name]
}

// attempt starts one once the service has a slot free.
func (c *caller) attempt(f journal.Firing, ended func()) {
	if _, begun := c.underWay.LoadOrStore(f, nil); begun {
		ended()
		return
	}
	end := func() {
		c.underWay.Delete(f)
		ended()
	}
	select {
	case c.service.slots <- struct{}{}:
	case <-c.session.Context().Done():
		end()
		return
	}
	call, _ := c.session.Timer(f.Actor, f.Name) // an error ends the session
	if !awaits(call, f.DueMs) {
		<-c.service.slots
		end()
		return
	}
	// Nobody waits for this goroutine, since a provider may be slow to heed the session's end.
	go func() {
		found := c.try(c.service, f.Actor, f.Name, call, false)
		if found.err == nil { // a result that finds no room must be asked for again, so large ones make the lanes narrow
			c.bulk.Store(max(2*int64(len(found.result.Data)), c.bulk.Load()*7/8))
		}
		c.deliver(f, &job{timer: f.Name, attempt: found}, end)
		<-c.service.slots
	}()
}

// awaits reports whether a timer is a call whose next attempt is the one due then.
func awaits(call *pb.Timer, dueMs int64) bool {
	return call != nil && call.Result == nil && !call.Parked && call.DueMs == dueMs
}

// try makes an attempt at the call that a timer holds. The caller has one of the service's slots.
func (sh *shard) try(s service, actor ident.Actor, timer string, call *pb.Timer, crashed bool) *attempt {
	ctx, found, key := sh.session.Context(), &attempt{dueMs: call.DueMs}, app.KeyOf(app.ExchangeOf(timer))
	endSpan := sh.traceAttempt(actor, call)
	if s.Service == nil {
		found.err = fmt.Errorf("this program does not provide the service %q: add it to the node's Services", call.Service)
	} else {
		// A provider that ignores its context is abandoned, or it would keep the slot for ever.
		var r sandbox.Return
		r, found.err = sh.Quarantine.Await(ctx, &quarantine.Call{
			Call:   sandbox.Call{Code: sandbox.Code{Role: sandbox.Provider, Name: call.Service}, Input: app.Input{Actor: actor, Body: call.Request}, Key: key},
			Source: key, Crashed: crashed,
		}, s.Timeout+sh.TurnTimeout)
		if found.result = r.Result; r.Result.Ending == app.Replied && sh.holdsMarks() {
			found.result.Data = app.WithoutMemberMarks(app.Unstamped(r.Result.Data))
		} else if !sh.stampsValues() {
			found.result.Data = app.Unstamped(r.Result.Data)
		}
	}
	endSpan(found)
	sh.metrics.attempts.WithLabelValues(call.Service, endings[found.result.Ending]).Inc()
	if found.err != nil && ctx.Err() == nil {
		sh.callComplaint.Do(func() {
			sh.Env.Log.Warn("a call failed, and will be tried again",
				"service", call.Service, "actor", actor.String(), "key", key, "attempt", call.Attempts+1, "err", asFailure(found.err).ForLog)
		})
		wake.After(ctx, failurePause)
	}
	return found
}

var endings = map[app.Ending]string{0: "failed", app.Replied: "replied", app.Refused: "refused"}

// noteAttempt journals what an attempt found.
func (a *activation) noteAttempt(j *job) error {
	call, err := a.journal.Timer(j.timer)
	switch {
	case err != nil:
		return err
	case !awaits(call, j.attempt.dueMs):
		a.answerWhenSaved(j, api.Ack{}, nil)
		return nil
	case sandbox.Is(j.attempt.err, sandbox.Crashed):
		j.message, j.body, j.setAt = call.Message, call.Request, ident.Position(call.SetAt)
		j.exchange, j.service = app.ExchangeOf(j.timer), call.Service
		return j.providerFailed(j.attempt.err)
	}
	return a.reschedule(j, call, j.attempt)
}

// providerFailed is the failure by which a call is parked, or stays so.
func (j *job) providerFailed(err error) error {
	if failure := asFailure(err); failure.Kind == sandbox.Crashed {
		j.crash = failure.Stack
	}
	return api.Errorf(api.CodeHandlerFailed, "the provider of %s failed, and the call has no result: %v", j.service, err)
}

// reschedule journals a call's result, or else the time of its next attempt.
func (a *activation) reschedule(j *job, call *pb.Timer, found *attempt) error {
	sh := a.shard
	call.Attempts++
	call.Parked = false
	if found.err == nil {
		call.DueMs, call.Request = 0, nil // due by any clock
		call.Result = &pb.Result{Ending: uint32(found.result.Ending), Data: found.result.Data}
	} else {
		call.DueMs = sh.session.AgeMs() + sh.Env.Jitter(app.Backoff(call.Attempts)).Milliseconds()
	}
	return a.aside(j, journal.Reschedule(j.timer, call), func() {
		sh.calls.expect(journal.AgendaOf(call), a.actor.Slice(), call.DueMs)
		sh.answer(j, api.Ack{}, nil)
	})
}
