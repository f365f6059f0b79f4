package host

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/api"
	"github.com/keelhaul/keelhaul/internal/app"
	"github.com/keelhaul/keelhaul/internal/ident"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// failurePause keeps a failed attempt's slot taken. A service that fails at once
// would otherwise be asked, and the journal written, as fast as both can go.
const failurePause = 100 * time.Millisecond

// service is an [app.Service] with the node's limit on it.
type service struct {
	*app.Service
	slots chan struct{}
}

func newService(s *app.Service) service { return service{s, make(chan struct{}, s.Concurrency)} }

// absent stands in for a service that the program lacks. Its calls wait for a
// program that has it.
func absent(name journal.Agenda) service {
	return newService(&app.Service{Concurrency: 1, Timeout: time.Second, Try: func(context.Context, string, []byte) (app.Result, error) {
		return app.Result{}, fmt.Errorf("this program does not provide the service %q: add it to the node's Services", name)
	}})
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

// caller works through one service's agenda.
type caller struct {
	*timers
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
		s, ok := c.services[string(name)]
		if !ok {
			s = absent(name)
		}
		fresh := &caller{timers: newTimers(c.shard, name), service: s}
		c.callers[name] = fresh
		c.running.Go(func() { fresh.watch(fresh.begin) })
	}
	return c.callers[name]
}

// begin starts an attempt once the service has a slot free.
func (c *caller) begin(f journal.Firing) {
	if _, begun := c.underWay.LoadOrStore(f, nil); begun {
		return
	}
	select {
	case c.service.slots <- struct{}{}:
	case <-c.session.Context().Done():
		return
	}
	end := func() {
		c.underWay.Delete(f)
		<-c.service.slots
	}
	call, _ := c.session.Timer(f.Actor, f.Name) // an error ends the session
	if !awaits(call, f.DueMs) {
		end()
		return
	}
	// Nobody waits for this goroutine, since application code may never return.
	go func() {
		found := c.try(f, call)
		c.accept(f.Actor, timerLimits, &job{timer: f.Name, attempt: found, done: func(_ api.Ack, err error) {
			end()
			if err != nil {
				c.fail(f)
			}
		}})
	}()
}

// awaits reports whether a timer is a call whose next attempt is the one due then.
func awaits(call *pb.Timer, dueMs int64) bool {
	return call != nil && call.Result == nil && call.DueMs == dueMs
}

func (c *caller) try(f journal.Firing, call *pb.Timer) *attempt {
	found, key := &attempt{dueMs: f.DueMs}, app.ExchangeOf(f.Name)
	endSpan := c.traceAttempt(f, call)
	func() {
		ctx, cancel := context.WithTimeout(c.session.Context(), c.service.Timeout)
		defer cancel()
		defer guard(&found.err)
		found.result, found.err = c.service.Try(ctx, key, call.Request)
	}()
	endSpan(found)
	c.metrics.attempts.WithLabelValues(call.Service, endings[found.result.Ending]).Inc()
	if found.err != nil && c.session.Context().Err() == nil {
		c.callComplaint.Do(func() {
			why := found.err.Error() // a provider words its errors for the log
			if _, ok := errors.AsType[*panicked](found.err); ok {
				why = discreet(found.err)
			}
			c.Env.Log.Warn("a call failed, and will be tried again",
				"service", call.Service, "actor", f.Actor.String(), "key", key, "attempt", call.Attempts+1, "err", why)
		})
		select {
		case <-time.After(failurePause):
		case <-c.session.Context().Done():
		}
	}
	return found
}

var endings = map[app.Ending]string{0: "failed", app.Replied: "replied", app.Refused: "refused"}

// noteAttempt journals what an attempt found.
func (a *activation) noteAttempt(j *job) error {
	sh, found := a.shard, j.attempt
	call, err := a.journal.Timer(j.timer)
	if err != nil {
		return err
	}
	if !awaits(call, found.dueMs) {
		a.answerWhenSaved(j, api.Ack{}, nil)
		return nil
	}
	call.Attempts++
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
