package host

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/host/guard"
	"github.com/keelhaul/keelhaul/internal/host/invoke"
)

// maxIdleWorkers are kept, because a new goroutine pays to grow its stack.
const maxIdleWorkers = 256

// task is what a worker is started for: a lane, or a read of state.
type task interface {
	// perform reports false if the application overran, and the worker was replaced.
	perform(*worker) bool
}

// workers has one goroutine for each task. Admission is what bounds their number.
type workers struct {
	idle    chan task
	resting atomic.Int32
	all     sync.WaitGroup

	mu     sync.RWMutex // orders start and close
	closed bool
}

// start reports false if the host has closed.
func (p *workers) start(t task) bool {
	p.mu.RLock()
	defer p.mu.RUnlock()
	if p.closed {
		return false
	}
	select {
	case p.idle <- t:
	default:
		p.all.Add(1)
		go p.work(t)
	}
	return true
}

func (p *workers) close() {
	p.mu.Lock()
	p.closed = true
	p.mu.Unlock()
	close(p.idle)
	p.all.Wait()
}

func (p *workers) work(t task) {
	w := new(worker)
	w.alarm, w.renew, w.bodyRead = newWatchdog(w.overrun), w.renewAlarm, w.leaveBody
	w.redate = func(in *app.Input) { w.job.refreshTime(in) }
	defer w.alarm.close()
	for ; t != nil; t = p.rest() {
		if !t.perform(w) {
			return // its successor has its place in all
		}
	}
	p.all.Done()
}

func (p *workers) rest() task {
	defer p.resting.Add(-1)
	if p.resting.Add(1) > maxIdleWorkers {
		return nil
	}
	return <-p.idle
}

// worker calls the application on its own goroutine, with an alarm set.
//
// Go cannot stop a goroutine. So when the alarm goes off, its goroutine becomes
// the worker and the old one is abandoned. That is safe because the application is
// given bytes that it may not change, and returns bytes that are then ignored.
type worker struct {
	alarm *watchdog
	renew func() error // [worker.renewAlarm], made once
	taken takenTurn

	redate func(*app.Input) // [job.refreshTime] of job, made once
	job    *job             // whose turn the call is, if it is one

	bodyRead func() // [worker.leaveBody], made once
	vacate   func() // gives back the call's place among the readers of bodies; may be nil

	// What is running, for the alarm.
	call  invoke.Call
	shard *shard
	owner callOwner
	gate  *admission.Gate
	stage atomic.Int32
}

// The stages of a call. The first to leave beforeBody decides, so that a hang is uncounted as it was counted.
const (
	beforeBody = iota
	pastBody
	hungInBody
)

// callOwner is a turn or a read, as a worker needs it if its call does not return.
type callOwner interface {
	// hangs is told +1 when the call overruns, and -1 if it returns after all.
	hangs(delta int, inBody bool)
	// takeOver fails the call, and carries on in place of the goroutine that made it.
	takeOver(why error)
}

var errOverran = errors.New("the application overran")

// run makes w.call. After errOverran, the owner is another goroutine's.
func (w *worker) run(sh *shard, owner callOwner) (r invoke.Return, err error) {
	ctx := sh.session.Context()
	gate, waited, err := sh.Guard.Pace(ctx, &w.call)
	if w.job != nil {
		w.job.run.began += waited // which is no part of the handler's cost
	}
	if err == nil {
		r, err = sh.Guard.Divert(ctx, &w.call, sh.TurnTimeout)
	}
	if err != guard.ErrHere {
		gate.Leave()
		w.forget()
		return r, err
	} else if w.call.Redate != nil {
		w.call.Redate(&w.call.Input)
	}

	w.stage.Store(beforeBody)
	w.vacate, w.call.Input.BodyRead = w.call.Input.BodyRead, w.bodyRead
	w.shard, w.owner, w.gate = sh, owner, gate
	sh.term.Count(+1)
	w.alarm.set(sh.TurnTimeout)
	returned := false
	defer func() {
		switch {
		case !w.alarm.stop():
			w.countHung(-1)
			r, err = invoke.Return{}, errOverran
		case !returned: // nothing can stop runtime.Goexit
			gate.Leave()
			sh.term.Count(-1)
			go owner.takeOver(invoke.ErrGoexit)
		default:
			gate.Leave()
			sh.term.Count(-1)
			w.forget()
		}
	}()
	r, err = sh.Guard.Run(ctx, &w.call)
	returned = true
	return r, err
}

// forget keeps an idle worker from holding on to its last call.
func (w *worker) forget() {
	w.call, w.job, w.shard, w.owner, w.vacate = invoke.Call{}, nil, nil, nil, nil
}

// renewAlarm is an [app.Input]'s Renew.
func (w *worker) renewAlarm() error {
	if !w.alarm.stop() {
		return errOverran
	}
	w.alarm.set(w.shard.TurnTimeout)
	return w.shard.session.Context().Err()
}

// leaveBody is an [app.Input]'s BodyRead.
func (w *worker) leaveBody() {
	if w.stage.CompareAndSwap(beforeBody, pastBody); w.vacate != nil {
		w.vacate()
	}
}

func (w *worker) overrun() {
	term := w.shard.term
	w.countHung(+1)
	w.gate.Leave()
	term.Count(-1)
	w.owner.takeOver(errOverran)
}

func (w *worker) countHung(delta int) {
	w.stage.CompareAndSwap(beforeBody, hungInBody)
	w.owner.hangs(delta, w.stage.Load() == hungInBody)
	w.shard.Guard.Abandon(&w.call, delta)
}

// handle runs a job's handler.
func (w *worker) handle(a *activation, j *job, handler *app.Handler, in *app.Input) (app.Output, error) {
	if a.typ.Remote != nil {
		return a.handleInWorker(j, *in)
	}
	hangs, resting := a.shard.hung.look(a.actor, j)
	if j.slow = resting && j.parked == nil; j.slow { // a parked one is seldom tried, and must get its chance
		return app.Output{}, errors.New("it is still running from an earlier try")
	}
	in.Renew = w.renew
	w.call = j.call(invoke.Code{Role: invoke.Handler, Name: a.typ.Name, Part: j.message}, *in)
	w.call.Handler, w.call.Hung, w.call.Redate, w.job = handler, hangs, w.redate, j
	r, err := w.run(a.shard, j)
	if invoke.Is(err, invoke.Overran) { // in a worker process
		j.slow = true
		a.shard.hung.count(a.actor, j, 0, false)
	}
	if invoke.Is(err, invoke.Held) { // which says nothing against the message, and must not park it at once
		j.slow = true
	}
	return r.Output, err
}

// call is the job as a call into the application.
func (j *job) call(code invoke.Code, in app.Input) invoke.Call {
	return invoke.Call{Code: code, Input: in, Crashed: j.parked.GetCrash() != ""}
}

func (j *job) hangs(delta int, inBody bool) { j.to.shard.hung.count(j.to.actor, j, delta, inBody) }

func (j *job) takeOver(why error) {
	a := j.to
	if why == errOverran {
		j.slow, why = true, fmt.Errorf("it ran for more than %v; a turn must not wait", a.shard.TurnTimeout)
	}
	j.run.cancel()
	a.turnAway(j, a.failed(j, why))
	a.shard.workers.work(a.lane)
}
