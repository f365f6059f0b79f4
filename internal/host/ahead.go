package host

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/host/invoke"
)

// A trip to a worker process costs more than a turn. So a job that needs one takes along the jobs that its lane will
// come to next, unscreened, with each actor's chained. Their steps are only a cache: one is used if its job turns out
// to be owed a turn, from the very same input. So screening and the journal know nothing of this.

const (
	// aheadBytes bounds the states and bodies of one trip.
	aheadBytes = 128 << 10
	// tripTime takes the place of [batchTime] while a lane waits for steps that all of its batch needs.
	tripTime = 50 * time.Millisecond
	// stepKeeps is how old a step's time may be when its turn comes.
	stepKeeps = 250 * time.Millisecond
)

// handleInWorker is [worker.handle] for code that cannot harm the node, and whose time limit the workers' pool keeps.
func (a *activation) handleInWorker(j *job, in app.Input) (app.Output, error) {
	step := j.step
	j.step = nil
	if step != nil && step.Serves(j.message, &in) && in.Now.Sub(step.In.Now).Abs() < stepKeeps {
		j.setTime(&in, step.In.Now)
	} else {
		step = a.runAhead(j, &in)
	}
	in.Step = step
	sh := a.shard
	call := invoke.Call{Code: invoke.Code{Role: invoke.Handler, Name: a.typ.Name, Part: j.message}, Input: in}
	r, err := invoke.Program{Types: sh.Types}.Run(sh.session.Context(), &call)
	j.slow = err != nil && (invoke.Is(err, invoke.Overran) || invoke.Is(err, invoke.Held))
	return r.Output, err
}

// runAhead returns a job's step. It reads the clock anew, and replaces all the steps of the job's actor, so that
// no turn's time is before that of the last, or before its message came.
func (a *activation) runAhead(j *job, in *app.Input) *app.Step {
	l, remote := a.lane, a.typ.Remote
	own := &app.Step{Message: j.message}
	t := trip{remote: remote, steps: append(make([]*app.Step, 0, 8), own), bytes: len(in.Body) + len(in.State.Data)}
	if remote.Apart(a.actor) {
		l.handOn()
	}

	l.mu.Lock()
	t.gather(a, in.Position+1, true)
	others := len(t.steps)
	for _, b := range l.actors[l.at+1:] {
		if t.wants(b) && b.load() == nil {
			t.gather(b, b.journal.Position()+1, false)
		}
	}
	waits := l.shared && len(t.steps) > 1 && (len(t.steps) > others || l.at == len(l.actors)-1)
	if waits {
		l.lookAfter(tripTime)
	}
	l.clock = clockReading{}
	l.mu.Unlock()

	own.In = *in
	t.date(a.shard, j)
	own.Redate = func() bool {
		stale := time.Since(t.dated) > tripTime
		if stale {
			t.date(a.shard, j)
		}
		return stale
	}
	remote.Work(t.steps)
	in.Now, in.Beat = own.In.Now, own.In.Beat

	if waits {
		l.mu.Lock()
		defer l.mu.Unlock()
		if l.shared {
			l.lookAfter(batchTime)
		}
	}
	return own
}

// trip is the steps that go to a worker together. Its lane's lock is held while they are gathered.
type trip struct {
	remote app.Remote
	steps  []*app.Step
	bytes  int
	dated  time.Time
}

// date gives all the steps the present time. The first is that job's.
func (t *trip) date(sh *shard, j *job) {
	t.dated = time.Now()
	own := &t.steps[0].In
	if now := sh.timeOf(j); now.After(j.now) { // a timer stays due if the clock has stepped back
		j.setTime(own, now)
	}
	now := own.Now
	if j.timer != "" {
		now, _ = sh.Time()
	}
	for _, s := range t.steps[1:] {
		s.In.Now, s.In.AfterLoss = now, own.AfterLoss
	}
}

// wants reports whether an actor's next job can go along, and has no step yet.
func (t *trip) wants(a *activation) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	j := a.mailbox.first
	return a.typ.Remote == t.remote && j != nil && j.step == nil && t.bytes < aheadBytes && t.foresees(a, j) &&
		!t.remote.Apart(a.actor)
}

// foresees is false for a timer or a sequel, whose message is read only in its turn.
func (t *trip) foresees(a *activation, j *job) bool {
	return (j.kind == sendJob || j.kind == mailJob && j.result == nil) && t.remote.Foresees(a.actor, j.message)
}

// gather adds steps for an actor's part of the batch, up to the first job that it cannot foresee.
func (t *trip) gather(a *activation, position ident.Position, chained bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	more := true
	for j, left := a.mailbox.first, a.quota; j != nil && left > 0; j, left = j.next, left-1 {
		j.step = nil
		t.bytes += len(j.body) + len(a.journal.State().Data)
		if more = more && t.bytes < aheadBytes && t.foresees(a, j); !more {
			continue
		}
		j.step = &app.Step{Message: j.message, Chained: chained, In: app.Input{
			Actor: a.actor, Position: position, Body: j.body, Stored: j.kind == mailJob, State: a.journal.State(),
		}}
		t.steps, position, chained = append(t.steps, j.step), position+1, true
	}
}
