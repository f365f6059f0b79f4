package host

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/app"
	"github.com/keelhaul/keelhaul/internal/quarantine"
	"github.com/keelhaul/keelhaul/internal/sandbox"
)

// maxIdleWorkers are kept, because a new goroutine pays to grow its stack.
const maxIdleWorkers = 256

// workers has one goroutine for each activation with something to do, so that no
// actor ever waits for another. Admission is what bounds their number.
type workers struct {
	idle    chan *activation
	resting atomic.Int32
	all     sync.WaitGroup
}

func (p *workers) start(a *activation) {
	select {
	case p.idle <- a:
	default:
		p.all.Add(1)
		go p.work(a)
	}
}

func (p *workers) close() {
	close(p.idle)
	p.all.Wait()
}

func (p *workers) work(a *activation) {
	w := new(worker)
	for ; a != nil; a = p.rest() {
		for j := a.next(); j != nil; j = a.next() {
			if !w.take(a, j) {
				return // its successor has its place in all
			}
		}
	}
	p.all.Done()
}

func (p *workers) rest() *activation {
	defer p.resting.Add(-1)
	if p.resting.Add(1) > maxIdleWorkers {
		return nil
	}
	return <-p.idle
}

// worker runs handlers on its own goroutine, with an alarm set.
//
// Go cannot stop a goroutine. So when the alarm goes off, its goroutine becomes
// the worker and the old one is abandoned. That is safe because a handler is
// given bytes that it may not change, and returns bytes that are then ignored.
type worker struct {
	alarm *time.Timer
	// What is running, for the alarm.
	activation *activation
	job        *job
	call       quarantine.Call
}

var errOverran = errors.New("the handler overran")

func (w *worker) run(a *activation, j *job, in app.Input) (out app.Output, err error) {
	sh, ctx := a.shard, a.shard.session.Context()
	if j.slow = sh.hung.bars(a.actor, j); j.slow {
		return app.Output{}, errors.New("it is still running from an earlier try")
	}
	w.activation, w.job = a, j
	w.call = j.call(sandbox.Code{Role: sandbox.Handler, Name: a.typ.Name, Part: j.message}, in)
	if r, diverted, err := sh.Quarantine.Divert(ctx, &w.call, sh.TurnTimeout); diverted {
		j.slow = sandbox.Is(err, sandbox.Overran)
		w.forget()
		return r.Output, err
	}

	if w.alarm == nil {
		w.alarm = time.AfterFunc(sh.TurnTimeout, w.overrun)
	} else {
		w.alarm.Reset(sh.TurnTimeout)
	}
	returned := false
	defer func() {
		switch {
		case !w.alarm.Stop():
			w.countHung(-1)
			out, err = app.Output{}, errOverran
		case !returned: // nothing can stop runtime.Goexit
			go w.replace(sandbox.ErrGoexit)
		default:
			w.forget()
		}
	}()
	r, err := sh.Quarantine.Run(ctx, &w.call)
	returned = true
	return r.Output, err
}

// forget keeps an idle worker from holding on to its last message.
func (w *worker) forget() { *w = worker{alarm: w.alarm} }

func (w *worker) overrun() {
	w.job.slow = true
	w.countHung(+1)
	w.replace(fmt.Errorf("it ran for more than %v; a turn must not wait", w.activation.shard.TurnTimeout))
}

func (w *worker) countHung(delta int) {
	a := w.activation
	a.shard.hung.count(a.actor, w.job, delta)
	a.shard.Quarantine.Abandon(&w.call, delta)
}

// replace fails the job, and carries on in place of the goroutine that was running it.
func (w *worker) replace(why error) {
	a, j := w.activation, w.job
	j.run.cancel()
	a.turnAway(j, a.failed(j, why))
	a.shard.workers.work(a)
}
