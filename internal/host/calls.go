package host

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/wake"
	"github.com/keelhaul/keelhaul/internal/host/invoke"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// failurePause keeps a failed attempt's slot taken. A service that fails at once
// would otherwise be asked, and the journal written, as fast as both can go.
const failurePause = 100 * time.Millisecond

// longestUntriedWait is how long a call that its host cannot make may wait once it has a host that can.
const longestUntriedWait = 10 * time.Second

// permitKeeps is how long an attempt may wait after its last look, and still go by the permit that it has.
const permitKeeps = 100 * time.Millisecond

// service is an [app.Service] with the node's limit on it.
type service struct {
	*app.Service // nil if the program lacks it
	slots        chan struct{}
	nextParked   chan struct{} // held by the one parked call that may wait for a slot
	memory       *callMemory
}

func newService(s *app.Service, budget *callBudget) service {
	return service{s, make(chan struct{}, s.Concurrency), make(chan struct{}, 1), newCallMemory(budget)}
}

// service finds one by name. The calls of one that the program lacks fail, and so wait
// for a program that has it.
func (h *Host) service(name string) service {
	if s, ok := h.services[name]; ok {
		return s
	}
	brief := &callBudget{Budget: h.Memory, line: make(chan struct{}, 1)} // they end at once
	return service{slots: make(chan struct{}, 1), nextParked: make(chan struct{}, 1), memory: newCallMemory(brief)}
}

// calls makes a shard's calls to the outside.
//
// They are read from the disk, so none can leave before its turn is committed,
// and memory holds only those under way. What an attempt finds is journaled: as the
// sequel's turn, or as the time of the next attempt. If
// that is lost, or an old host is still at it, the service sees the key again.
type calls struct {
	*shard
	failing failingCalls
	held    heldEndings

	// underWay has each call from before its attempt reads it until what that found is journaled.
	// So once a Stop is committed, a call that is not here has had its last attempt.
	underWay sync.Map // of callID, to the due time of the attempt
	// unrecorded is set once an attempt could not be journaled. No row then shows that its call was never sent.
	unrecorded atomic.Bool

	mu      sync.Mutex
	agendas map[journal.Agenda]*firing // those that have had calls; nil once the session is over
	running sync.WaitGroup
}

// callID names a call within its shard.
type callID struct {
	actor ident.Actor
	timer string
}

func newCalls(sh *shard) *calls {
	return &calls{shard: sh, agendas: map[journal.Agenda]*firing{}, failing: failingCalls{wake: make(chan struct{}, 1)}}
}

// caller works through one service's agenda. An attempt has a slot only while the service has it. What
// it found may then wait long for a slow actor, and counts only against that actor's [allowance].
type caller struct {
	*firing
	service service
	kept    atomic.Int64 // what an answered attempt may be expected to write
}

// attempt is what one try at a call found.
type attempt struct {
	dueMs  int64 // tells it from the call's other attempts
	result app.Result
	err    error
	unsent bool // it failed, and surely has not reached the service
	// untried says that it failed before the provider was entered. That is the node's failure, and uses up none of the call's attempts.
	untried bool
	// doubts, if there are any, kept it from being made, and have the call parked.
	doubts []pb.Doubt
	// begins says that it was not made either, since the call's row says that none has been: see [journal.Begin].
	begins bool
}

func (c *calls) run() {
	if c.session.FirstCalls(c.expect) == nil { // an error ends the session
		c.failing.follow(c.session)
	}
	<-c.session.Context().Done()
	c.mu.Lock()
	c.agendas = nil
	c.mu.Unlock()
	c.running.Wait()
}

// expect notes that an agenda has something committed that is due at dueMs.
func (c *calls) expect(agenda journal.Agenda, slice ident.Slice, dueMs int64) {
	switch agenda {
	case journal.Timers:
		c.timers.expect(slice, dueMs)
	case journal.Failing:
		wake.Up(c.failing.wake)
	default:
		if f := c.firingOf(agenda); f != nil {
			f.expect(slice, dueMs)
		}
	}
}

func (c *calls) expectAll(actor ident.Actor, listings []journal.Listing) {
	for _, l := range listings {
		c.expect(l.Agenda, actor.Slice(), l.DueMs)
	}
}

func (c *calls) firingOf(agenda journal.Agenda) *firing {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.agendas != nil && c.agendas[agenda] == nil {
		f := newFiring(newTimers(c.shard, agenda))
		if agenda == journal.Endings {
			f.begin = func(due journal.Firing, ended func()) { f.deliver(due, endingJob(due), func(error) { ended() }) }
		} else {
			f.begin = (&caller{firing: f, service: c.service(string(agenda))}).attempt
		}
		c.agendas[agenda] = f
		c.running.Go(f.follow)
	}
	return c.agendas[agenda]
}

// attempt starts one once the service has a slot free. It waits for memory in that slot, so smaller calls pass it.
func (c *caller) attempt(f journal.Firing, ended func()) {
	if dueMs, _ := c.calls.underWay.Load(callID{f.Actor, f.Name}); dueMs == f.DueMs { // the agenda lists it until it is journaled
		ended()
		return
	}
	if c.beginsWithoutSlot(f, ended) {
		return
	}
	if !c.takeSlot(c.session.Context(), string(c.agenda), c.service) {
		ended()
		return
	}
	call, end := c.claimCall(f)
	if call == nil {
		<-c.service.slots
		ended()
		return
	}
	// Nobody waits for this goroutine, since a provider may be slow to heed the session's end.
	go func() {
		defer func() { <-c.service.slots }()
		memory, claimed := c.service.memory.claim(c.session.Context(), attemptBytes(call), func() {
			end(false) // so that it can be ended meanwhile
			call = nil
		})
		defer memory.Release()
		if claimed && call == nil && memory.Bytes() > 0 {
			call, end = c.claimCall(f)
		}
		if call == nil {
			ended()
			return
		}
		found := c.tryUnlessInDoubt(f, call)
		if found == nil {
			end(false)
			ended()
			c.fail(f) // it is looked at again, unless it has left the agenda by then
			return
		}
		result, sequel := 0, 0
		if found.err == nil && !found.unsent { // both are kept whether or not they have room, so large ones make the allowances small
			result, sequel = len(found.result.Data), len(call.Body)
		}
		c.bulk.Store(max(2*int64(result), c.bulk.Load()*7/8))
		c.kept.Store(max(int64(result+sequel), c.kept.Load()*7/8))
		c.deliver(f, &job{kind: attemptJob, timer: f.Name, attempt: found}, func(err error) {
			end(err != nil && !found.unsent)
			ended()
		})
	}()
}

// takeSlot waits for one of a service's slots, and then for its rate. In the other order, slots that
// came free together would let out a burst. It reports false, and has no slot, if ctx ends first.
func (c *Config) takeSlot(ctx context.Context, name string, s service) bool {
	if !acquire(ctx, s.slots) {
		return false
	}
	if !c.awaitRate(ctx, name, s) {
		<-s.slots
		return false
	}
	return true
}

// awaitRate takes a permit for one attempt, unless ctx ends first.
func (c *Config) awaitRate(ctx context.Context, name string, s service) bool {
	return s.Service == nil || s.PerSecond <= 0 || c.AwaitCallRate == nil || c.AwaitCallRate(ctx, name, s.PerSecond)
}

// tryUnlessInDoubt is [shard.try] for a call that no operator has sent.
func (c *caller) tryUnlessInDoubt(f journal.Firing, call *pb.Timer) *attempt {
	if found, err := c.inPlaceOfAttempt(f, call); found != nil || err != nil {
		return found
	}
	return c.try(c.service, f.Actor, f.Name, call, false)
}

// inPlaceOfAttempt is what must be journaled of a call instead of an attempt, or nil.
func (c *caller) inPlaceOfAttempt(f journal.Firing, call *pb.Timer) (*attempt, error) {
	doubts, err := doubtsOf(c.shard, f.Actor, f.Name, call)
	if err != nil || len(doubts) == 0 && !call.Call.GetUnbegun() {
		return nil, err
	}
	return &attempt{dueMs: call.DueMs, doubts: doubts, begins: len(doubts) == 0, unsent: true}, nil
}

// beginsWithoutSlot keeps a call that is not going to leave from using up its service's rate, and reports whether
// it has seen to it. That takes another read of each call, so it looks only where such calls come in numbers.
func (c *caller) beginsWithoutSlot(f journal.Firing, ended func()) bool {
	if hold := c.session.Hold(); !hold.AfterLoss && hold.Services[string(c.agenda)] == nil {
		return false
	}
	call, end := c.claimCall(f)
	if call == nil {
		ended()
		return true
	}
	found, _ := c.inPlaceOfAttempt(f, call) // an error ends the session
	if found == nil {
		end(false)
		return false
	}
	c.deliver(f, &job{kind: attemptJob, timer: f.Name, attempt: found}, func(error) {
		end(false)
		ended()
	})
	return true
}

// claimCall returns the call that is due, if an attempt may begin. It is then under way until end is called.
func (c *caller) claimCall(f journal.Firing) (_ *pb.Timer, end func(unrecorded bool)) {
	end = c.calls.begin(callID{f.Actor, f.Name}, f.DueMs)
	if end == nil {
		c.fail(f)
		return nil, nil
	}
	call, _ := c.session.Timer(f.Actor, f.Name) // an error ends the session
	if awaits(call, f.DueMs) && c.mayLeave(call) && c.hasRoomFor(call) {
		return call, end
	}
	if end(false); awaits(call, f.DueMs) {
		c.fail(f) // it is looked at again, unless it has left the agenda by then
	}
	return nil, nil
}

// begin counts a call as under way, or returns nil if it is so already.
func (c *calls) begin(id callID, dueMs int64) (end func(unrecorded bool)) {
	if _, begun := c.underWay.LoadOrStore(id, dueMs); begun {
		return nil
	}
	return func(unrecorded bool) {
		if unrecorded {
			c.unrecorded.Store(true)
		}
		c.underWay.Delete(id)
	}
}

// awaits reports whether a timer is a call whose next attempt is the one due then.
func awaits(call *pb.Timer, dueMs int64) bool {
	return journal.IsCall(call) && !call.Parked && call.DueMs == dueMs
}

// mayLeave reports whether a call, as it was read, may have another attempt.
func (sh *shard) mayLeave(call *pb.Timer) bool {
	hold := sh.holdOf(sh.session, call.Service)
	now, _ := sh.Time()
	return !hold.Held && call.Call.GetStop() == nil && now.UnixMilli() < hold.DeadlineMs(call)
}

// lastLook is mayLeave by all that any host has saved: a successor may have cancelled the call while this node was paused.
// The call must already be among those under way.
func (sh *shard) lastLook(actor ident.Actor, timer string, setAt uint64) bool {
	if !sh.stillHosts() || sh.KnowsHolds != nil && !sh.KnowsHolds() {
		return false
	}
	call, _ := sh.session.Timer(actor, timer) // an error ends the session
	return journal.IsCall(call) && call.SetAt == setAt && sh.mayLeave(call)
}

// entryCheck is for [app.MayEnter], after a first lastLook. It looks again if the attempt has waited since, whatever
// for. After a long wait it takes the service's rate again too, or all who have waited would leave together.
func (sh *shard) entryCheck(s service, actor ident.Actor, timer string, call *pb.Timer) func(context.Context) bool {
	looked, name, setAt := time.Now(), call.Service, call.SetAt
	return func(ctx context.Context) bool {
		waited := time.Since(looked)
		if waited <= batchTime {
			return true
		}
		defer func() { looked = time.Now() }()
		return (waited < permitKeeps || sh.awaitRate(ctx, name, s)) && sh.lastLook(actor, timer, setAt)
	}
}

// try makes an attempt at the call that a timer holds, or returns nil if that may not leave after all. The caller has one of the service's slots.
func (sh *shard) try(s service, actor ident.Actor, timer string, call *pb.Timer, crashed bool) *attempt {
	if !sh.lastLook(actor, timer, call.SetAt) {
		return nil
	}
	ctx, found, key := sh.session.Context(), &attempt{dueMs: call.DueMs}, app.KeyOf(app.ExchangeOf(timer))
	endSpan := sh.traceAttempt(actor, call)
	if s.Service == nil {
		found.err = fmt.Errorf("this program does not provide the service %q: add it to the node's Services", call.Service)
		found.untried = true
	} else {
		ctx := app.WithEntryCheck(ctx, sh.entryCheck(s, actor, timer, call))
		if deadlineMs := sh.holdOf(sh.session, call.Service).DeadlineMs(call); deadlineMs != journal.Never {
			now, _ := sh.Time()
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, time.UnixMilli(deadlineMs).Sub(now))
			defer cancel()
		}
		// A provider that ignores its context is abandoned, or it would keep the slot for ever.
		var r invoke.Return
		sh.term.Count(+1)
		r, found.err = sh.Guard.Await(ctx, &invoke.Call{
			Code:  invoke.Code{Role: invoke.Provider, Name: call.Service},
			Input: app.Input{Actor: actor, Body: call.Request}, Key: key, Crashed: crashed,
		}, s.Timeout+sh.TurnTimeout)
		sh.term.Count(-1)
		if found.err == error(invoke.ErrWithdrawn) {
			endSpan(found)
			return nil
		}
		found.untried = invoke.Is(found.err, invoke.BadRequest) || invoke.Is(found.err, invoke.Held)
		found.result = r.Result
	}
	found.unsent = found.untried || invoke.Is(found.err, invoke.NotSent)
	endSpan(found)
	sh.metrics.attempts.WithLabelValues(call.Service, endings[found.result.Ending]).Inc()
	if found.err != nil && ctx.Err() == nil {
		sh.callComplaint.Do(func() {
			sh.Env.Log.Warn("a call failed; see `keelhaul calls`",
				"service", call.Service, "actor", actor.String(), "key", key, "attempt", call.Attempts+1, "err", asFailure(found.err).ForLog)
		})
		wake.After(ctx, failurePause)
	}
	return found
}

var endings = map[app.Ending]string{0: "failed", app.Replied: "replied", app.Refused: "refused"}

// screenAttempt journals what an attempt found. But an answer goes straight to its sequel, whose turn
// ends the call. Only if that fails is the answer saved by itself: see [activation.keepAnswer].
func (a *activation) screenAttempt(j *job) (owed bool, err error) {
	call, err := a.journal.Timer(j.timer)
	switch found := j.attempt; {
	case err != nil:
		return false, err
	case !awaits(call, found.dueMs):
		a.answerWhenSaved(j, api.Ack{}, nil)
		return false, nil
	case len(found.doubts) > 0:
		return false, parkCall(a, j, call, found.doubts)
	case found.begins:
		journal.Begin(a.shard.session, call)
		return false, a.saveCall(j, call)
	case found.err == nil:
		j.resume(call)
		j.setAt, j.result = ident.Position(call.SetAt), &pb.Result{Ending: uint32(found.result.Ending), Data: found.result.Data}
		return true, nil
	case invoke.Is(found.err, invoke.Crashed):
		j.takeCall(call)
		return false, j.providerFailed(found.err)
	}
	return false, a.reschedule(j, call, j.attempt)
}

// keepAnswer saves an answer whose sequel has had no turn. That then fires as a timer, and is retried or parked as one.
func (a *activation) keepAnswer(j *job) error {
	call, err := a.journal.Timer(j.timer)
	if err != nil {
		return err
	}
	return a.reschedule(j, call, j.attempt)
}

// providerFailed is the failure by which a call is parked, or stays so.
func (j *job) providerFailed(err error) error {
	if failure := asFailure(err); failure.Kind == invoke.Crashed {
		j.crash = failure.Stack
	}
	return api.Errorf(api.CodeHandlerFailed, "the provider of %s failed, and the call has no result: %v", j.service, err)
}

// reschedule journals what an attempt found: a call's result, or else its failure and the time of the next.
func (a *activation) reschedule(j *job, call *pb.Timer, found *attempt) error {
	sh := a.shard
	counts := !found.untried && !invoke.Is(found.err, invoke.Interrupted) // which is like one that a failover cuts short
	if counts {
		call.Attempts++
	}
	call.Parked = false
	if found.err == nil {
		return a.saveResult(j, call, found.result)
	}
	now, _ := sh.Time()
	hold, retry := sh.holdOf(sh.session, call.Service), journal.RetryOf(call)
	journal.NoteFailure(call, asFailure(found.err).ForLog, now.UnixMilli(), !found.unsent)
	switch {
	case call.Call.Stop != nil:
	case now.UnixMilli() >= hold.DeadlineMs(call) && !hold.Undated(call):
		journal.StopCall(call, app.NoAnswer{Why: app.PastDeadline}.Result())
	case retry.Spent(call.Attempts):
		journal.StopCall(call, app.NoAnswer{Why: app.GaveUp}.Result())
	default:
		hold.CountTime(call, now.UnixMilli())
		wait := retry.Wait(call.Attempts)
		if !counts { // There is no count to back off by, so it waits for as long as it has been failing.
			wait = min(max(wait, now.Sub(time.UnixMilli(call.Call.FailingSinceMs))), longestUntriedWait)
		}
		wait = sh.Env.Jitter(wait)
		if asked := asFailure(found.err).RetryAfter; asked > 0 { // and a little more, or all would come back at once
			wait = max(wait, asked+time.Millisecond+sh.Env.Jitter(asked/10))
		}
		call.DueMs = sh.session.AgeMs() + wait.Milliseconds()
		return a.saveCall(j, call)
	}
	return a.conclude(j, call) // this attempt counts as under way until that is saved, so no other can begin
}

// saveResult ends a call. Its sequel is then due by any clock.
func (a *activation) saveResult(j *job, call *pb.Timer, result app.Result) error {
	call.DueMs, call.Request, call.Parked = 0, nil, false
	call.Result = &pb.Result{Ending: uint32(result.Ending), Data: result.Data}
	if call.Call != nil {
		call.Call.Stop = nil
	}
	return a.saveCall(j, call)
}

func (a *activation) saveCall(j *job, call *pb.Timer) error {
	sh := a.shard
	return a.aside(j, journal.Reschedule(j.timer, call), func() {
		sh.answer(j, api.Ack{}, nil) // first, or what is due next might find this attempt still under way
		sh.calls.expectAll(a.actor, journal.ListingsOf(call))
	})
}
